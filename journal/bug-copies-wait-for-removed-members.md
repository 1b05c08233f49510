# Copies wait for removed members that most voters have missed (open)

**Found by** reading `State.UnlistedIDs`; the simulation reproduces it.

**Symptom.** All directories of a realm are copied, and `members` still lists removed nodes. The realm elects no leader, and its status says to delete them from `members`, which works.

**Cause.** A running voter that is isolated from before a node's addition until after its removal, and catches up by a snapshot, has only a boot epoch of that node.
Its next restart clears that. On a copy it cannot tell the node from one that became a voter later, so it waits. One such voter of three does not stop the realm; two do.
A removed node that never started has the same effect on all voters.

**Not fixed.** The wait keeps old copies from starting a second history, and the remedy loses nothing.

**Tests.** `TestCopiesDoNotWaitForARemovedMemberThatOneOfThemMissed` and `TestKnownIssueCopiesDoNotWaitForRemovedMembersThatMostOfThemMissed`.
