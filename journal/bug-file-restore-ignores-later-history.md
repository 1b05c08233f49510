# A restore from an old file dropped a later history of the archive

**Found by** an independent model tester.

**Symptom.** A backup was taken just after the last restore point. Headquarters was restored from the archive, ran on, and was then restored from
that file. The command succeeded without 1,000 archived events, and did not mention them.

**Cause.** Only restore points that contain the file were considered.

**Fix.** If none does, a point of the same fleet with a later commit time refuses the file. Refusing every history that the file lacks was rejected:
one that an operator had abandoned earlier would refuse all later backups.

A tester then found near variants. The check now also compares the mirrors, applies to a restore point that replaces the file, and ignores a history that the source has replaced.
A salvage continues the history with the most restores.

**Test.** `TestRestorePointIsLaterOnlyThanAHistoryThatHasNotReplacedIt`, `TestFileIsRefusedIfTheArchiveHasALaterHistory`.

**Cost.** Restoring such a file on purpose needs `--ignore-copies '*'`.
