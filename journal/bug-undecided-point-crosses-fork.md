# A lagging node let a reader cross a resolved fork

**Found by** the fault suite, once; a design review traced it, and an independent model tester of audits reproduced it.

**Symptom.** A reader with lost events got own events whose cursors had the fork's offset, and those cursors were accepted from then on.

**Cause.** A node that had only the shared prefix took the replaced history for the latest one. The same happened without a fork: a point beyond the readable end made a linearizable merged page skip committed events that the node could not compare.

**Fix.** Both cases are undecided, and fail with `ErrMirrorBehind`, for which a read waits. Failing for every point beyond the readable end was rejected, because a point that the cursor implies skips nothing.

**Test.** `TestNodeWithOnlyTheSharedPrefixOfAForkReturnsNoPageAfterALostPoint`, `TestLaggingNodeSkipsNoEventForAPointThatItCannotVerify`.

**Cost.** Such a read waits until the node has copied those events.
