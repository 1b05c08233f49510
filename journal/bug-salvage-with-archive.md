# A salvage of headquarters could not be combined with its archive

**Found by** an independent model tester.

**Symptom.** A salvaged own log was newer than the last restore point, and `restore` refused it. `--from-archive` lost the later events.
`--ignore-copies '*'` lost the mirrors and every deleted event.

**Cause.** The restore used the archive only if that contained the file.

**Fix.** A longer file without mirrors is staged on top of the restore point. The restore is refused unless its chain passes through the end of that point.

A rebuilt salvage with a fork archive that the point lacks is refused, because no site resends one.

**Test.** `TestRestorePointDoesNotReplaceABackupWithAFurtherForkArchive`, `TestBackupOfTheOwnLogContinuesTheRestorePoint`.

**Cost.** None measured.
