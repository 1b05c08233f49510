# A placed segment was not copied again while the archive was unreachable

**Found by** an independent model tester, on real processes.

**Symptom.** A node with an empty disk never became ready, and unarchived events stayed on two nodes, although both answered.

**Cause.** Filling a range starts with the chain hash before it. For the oldest segment that is the last released position, which was read from the archive.

**Fix.** The caller passes the start of the segment, whose mark the placement has.

**Test.** `TestSegmentAfterTheReleasedPrefixIsCopiedWhileTheArchiveIsUnreachable`. The tester's script passes.

**Cost.** None.
