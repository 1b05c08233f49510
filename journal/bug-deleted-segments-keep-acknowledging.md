# Nodes kept acknowledging after the segments of their own log were deleted

- **Found by** an independent model tester, on real processes.
- **Symptom.** After `rm store/own/*.seg` under all running nodes, appends were acknowledged for the 35 s observed, and were unreadable after a restart.
- **Cause.** The check of a node's files covered the WAL and the directories of the logs, but no file in them.
- **Rejected.** Testing that the active segment exists: the next block creates it again, with a hole. Skipping segments that are known as
  damaged: a reader may find the loss first. Listing the directory each second: it can have 20,000 entries.
- **Fix.** Each check compares the inode and birth time of the oldest and the active segment with the previous check. A cleanup by age starts with the oldest.
  The log's own truncations, drops and replacements are exempt. A first version held the layout lock, which `SkipTo` does not take; the
  check now loads the state after the stamp instead.
- **Variants.** A second tester showed the same with `truncate -s 0`, which keeps the inode. Comparing sizes each second would miss it, because the next block extends
  the file again. A second version looked for 64 zero bytes at the start. A third tester showed that this missed a truncation to half, and ended a node for one zeroed sector.
  The size is now compared at each check and before each write (`TestCheckFilesReportsATruncatedSegment...`, `TestCheckFilesLeavesAZeroedSectorToTheRepair`).
- **Tests.** `TestCheckFilesReportsADeletedSegmentThatAnAppendHasCreatedAgain`, `TestCheckFilesAcceptsTheLogsOwnChanges`, and in the fault suite
  `TestNodeEndsOnceItsSegmentsAreDeletedAndRecoversFromItsPeers`. The tester's script passes.
- **Failure.** `TestVerifyRepairsDamageAndFailsWhenNoPeerCan` then failed, because its helper flipped a bit by replacing the whole file. The helper now writes in place.
- **Cost.** A few system calls per second, and one `fstat` per write of blocks. A single node whose segment is deleted now exits and repairs after its restart.
- **Limit.** Appends of the second before the check are acknowledged; the WAL has them. The loss of another segment is found by a read or the scrub.
