# `member list` showed a removed node

An independent model tester found it. A follower that was cut off listed a member 3 s after its removal was acknowledged.

**Cause.** The command printed one node's status, whatever its state.

**Fix.** It waits up to 3 s for the node to follow a leader, and fails otherwise. `status` still shows the node's view. A read barrier would be exact, but the status call has none.

**Test.** `TestMemberListIsRefusedByANodeWithoutALeader` failed before.

**Cost.** The command needs a majority. **Limit.** A follower's list can lag for its election timeout, or while it catches up.
