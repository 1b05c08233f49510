# A follower with a slow disk installed snapshots forever

It was a lead of an independent model tester, and was reproduced in the simulation only. A follower with syncs of 300 ms and installs
of 3.5 s did not serve within 90 s, although it could have kept up with the entries.

**Causes.**

- The leader repeats its offer until the follower acknowledges an index, and that acknowledgement waits for the disk. An offer of a later
  checkpoint arrived first and started the next install, although the leader still had the entries.
- The leader kept at most 2.5 checkpoints of entries for a follower, also by count. With small entries, that is a fraction of the memory budget.

**Wrong guess:** the bound on the count was the only cause. Without it, the run did not change at all.

**Fix.** An offer says where the leader's log begins. A follower whose commit index has reached that acknowledges it and installs nothing.
The leader keeps the entries after the follower's reported log end, and after an offer only the bound on bytes applies.

**Test.** `TestFollowerWithASlowDiskConvergesAlthoughCheckpointsFollowEachInstall` failed before, and one case fails with only the first half of the fix.

**Cost.** One optional field in an offer. A leader of an earlier release does not send it.

**Limit.** If every install outlasts 2.5 checkpoints of bytes, the follower serves only once the load falls. The leader's memory is bounded on purpose.
