# After a rehearsal, a salvage of headquarters could not be restored with its archive

**Found by** an independent model tester, on real processes.

**Symptom.** A rehearsed restore had uploaded a history to the archive. A later restore of production from its own log was refused as unrelated to the restore point.

**Cause.** Such a file does not name its history, so the restore took the point with the most restores in its lineage. That stayed the rehearsal's.

**Fix.** If several points end before the file and pass the other checks, the restore reads the file up to their ends and takes the longest whose chain hash it has.
The commit times were rejected as a criterion: after a real restore, the abandoned history can have the later events.

**Test.** `TestBackupOfTheOwnLogContinuesItsRestorePointAfterARehearsal` on real processes fails without the fix.

**The first version had a regression**, which another tester found. It dropped the matched point at its memory limit, also if only an abandoned history ended later.
It now does so only for a later history (`TestLatestPointIsContinuedIfAnAbandonedOneEndsBeyondTheBufferLimit`).

**Cost.** Up to 64 MiB of memory. If the rehearsal's own log passes the restore point of production by more than that, the file is refused as before; delete the rehearsal's directory then.
