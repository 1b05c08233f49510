# A restore of only the own log lost the archived prefix, and the realm never uploaded again

**Found by** an independent model tester, in three forms, on real processes.

**Symptom.** After a restore from `backup --realm`, a salvage or a standby, reads of events that the source had deleted got `events_deleted`, and `archive_error` stayed for good.

**Cause.** Such a source has a floor but no catalog, and a catalog must start at position 1.

| Form | Fix |
|---|---|
| A realm without mirrors, with its archive intact | The restore used the restore point only if that had mirrors. It now also does if the file has a floor. |
| `--ignore-copies '*'`, with the archive intact | The first upload looks for another history whose segment with the floor ends at a chain hash and block boundary of this log, and continues the catalog from there. |
| The archive is lost | With `new-archive`, the catalog starts with an entry for the lost prefix, whose key does not exist. |

The last two apply only without an uplink. With one, the upload reads the prefix from there, as before. They also repair a realm that an earlier build has restored.

**Tests.** `TestRealmWithoutMirrorsKeepsItsArchivedEventsInARestoreOfItsOwnLog` and `TestHeadquartersArchivesAgainAfterARestoreOfALogWithoutItsDeletedPrefix` fail without the fix.

**Cost.** A file with a floor that the restore point does not match is now refused, as for a realm with mirrors.
In the last form, the lost events are `unavailable` instead of `events_deleted` until [their objects are copied back](bug-copied-back-segments-unused.md).
