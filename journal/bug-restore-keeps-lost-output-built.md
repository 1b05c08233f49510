# A partition showed as built after a restore had lost its output

**Found by** the manual's known issues.

**Symptom.** `partition show` and `list` said `built`, and each read of the output failed.

**Cause.** A backup has the record but no chunks, and only the scheduler checked them, for a want.

**Fix.** A query makes the same check for an output of an earlier history, and shows a lost one as `missing`. It shares the scheduler's cache of results.
Nothing is recorded, because a taint would also withdraw every consumer, whose output may be intact and whose sources may be deleted.

**Test.** `TestPartitionWhoseOutputARestoreHasLostIsMissing` replaces the known issue's test.

**Cost.** Each node checks such an output once. A query spends at most 2 s on that, and shows the remaining partitions as `unconfirmed`.
Another realm, which cannot check, still shows its mirror's record.
