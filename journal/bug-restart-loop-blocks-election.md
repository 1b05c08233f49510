# One node in a restart loop, or with a slow disk, held up elections

An independent model tester found both. With one node down and one restarting every 4 s, the three others elected no leader after a restart of theirs.
And a follower with syncs of 9 s delayed a restart of the four others by 27 s.

**Cause.** Without a confirmed majority, a candidate needs every present voter. The restarting node answered probes, but never ran for the 5 s
that its registration takes. The slow node counted as impaired only during the last seconds of each write, so it never became absent.

**Fix.** An unregistered node abstains for a candidate whose log and term are not behind its own. That is the check of a vote, so the protection against
a silent rollback stays. If it has the longer log, its peers count its time without a registration across boots, with the limit that already applied to
one boot. A node is also impaired while its last write took over 5 s and a majority is four times as fast.

Treating every unregistered node as absent was rejected: it may hold the only copy of a committed entry.

**Tests.** `TestNodeInARestartLoopDoesNotBlockAnElection` and `TestOneSlowDiskDoesNotDelayARestartOfTheOthers` failed before.

The first version took the flag of an abstention for the sender's state, which restarted the grace period. A second model tester measured 10.6 s instead of 6.3 s for a
restart in a bare majority. `TestRestartOfAFollowerInABareMajorityCostsOneGracePeriod` covers it.

**Cost.** Those two kinds of node now count as absent in the [fault bound](../docs/recovery.md#fault-bound). Syncs just below 5 s still delay a restart.

## A restart loop beside a slow disk

An independent model tester found no leader for 90 s when one node had syncs of 1 to 4 s and another restarted at about twice that period.

**Cause.** The looping node registered in each boot, so it was never absent, but its next boot voided its vote before the slow node's was durable.

**Fix.** The time counts across boots until one is confirmed or stays registered for 15 s. That left one of three failing cases in the simulation: each boot
campaigned first, and ended before the slow vote. A node that can win itself now ignores the PreVote of such a peer.

**Test.** `TestRestartLoopBesideASlowDiskDoesNotBlockAnElection` failed before in 3 of 20 cases.

## A failed campaign beside an absent slow disk

The script of the second case above then took 25 s instead of 10 s in 4 of 11 runs on an overloaded host, and in 0 of 9 with the previous commit. The final term suggested a split vote.

**Cause.** Without a confirmed majority, a voter postponed the next campaign by three writes of the slowest peer, also of one that was absent and so not needed.
No link to the changes above was found: with a lost first campaign, the previous commit fails in the same way in the simulation.

**Fix.** Only present voters count. **Test.** `TestFailedCampaignDoesNotWaitForTheDiskOfAnAbsentVoter` failed before.
