# After `new-archive`, segments of an earlier history stayed unused

**Found by** an independent model tester.

**Symptom.** Deleted events stayed `unavailable` although the store had their segments.

**Cause.** The entry for a lost prefix names one page. That key was unknown after a restore of only the own log, and was of a later history if the new archive was a copy from before a restore.

**Fix.** Both use a segment with a block that ends at the chain hash of the deleted prefix, which proves all earlier events.

| Form | Search |
|---|---|
| A copy from before a restore | The first upload lists the segments of all histories once, and names that segment in the entry. |
| An unknown key | A read lists the other histories, because only `segments/` may have been copied back. It stores nothing, so an uncommitted segment does no harm. |

The first version searched only through restore points. Another tester removed the last segment of a quiet log, to which every kept manifest led, and the whole deleted prefix counted as lost
(`TestNewArchiveKeepsTheDeletedSegmentsOfACopyThatNoManifestLeadsTo`).

A search at read time for both was rejected: with a large earlier history, each lost log would list it again and again.

**Tests.** `TestUnrecordedPrefixIsReadableOnceItsObjectsAreCopiedBack` and `TestNewArchiveKeepsTheSegmentsOfACopyFromBeforeARestore` were expected failures.
`TestHeadquartersArchivesAgainAfterARestoreOfALogWithoutItsDeletedPrefix` copies the segments back on real processes.

**Cost.** While such a prefix is missing, its reads list the other histories every 10 s, or for a tenth of the time if that takes over a second.

**Open** (`TestKnownIssueNewArchiveKeepsTheSegmentsOfACopyFromBeforeARestoreAndALaterDeletion`). If that copy ends before the deleted prefix, no known chain hash is within it.
Its segments could be of events that the restore has replaced, so they are not used. `restore --from-archive` still reads them.
