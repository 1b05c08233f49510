# Headquarters could not start a new archive once it had deleted events

**Found by** an independent model tester.

**Symptom.** After the loss of the archive, uploads to a new store failed for good. So nothing later was archived, and no realm could delete.

**Cause.** A catalog covers its log from position 1, which only the lost archive had.

**Fix.** With the object `new-archive`, the catalog of a log starts with one entry for the deleted prefix, which refers to the last page of the lost catalog.
That is an ordinary entry of a high level, so the format is unchanged and earlier builds read it. A read of the prefix fails as for any missing object,
and works again if the objects are copied back. A catalog that starts later was rejected: every reader would have had to tell "lost" from "empty".

The realm ignores an upload whose catalog is shorter than the recorded one. So a segment now also ends where that catalog did; a quiet log would otherwise have blocked all others.

A tester then found that a node could delete a released prefix while the new archive had only its first batch, after which no upload succeeded. The catalog now continues after the lost range.
Skipping every released prefix at once was rejected, because it gives up events that the nodes still have. `TestNewArchiveContinuesAfterADeletionDuringItsFirstUpload` fails without that.

**The first version of that lost events.** It dropped the catalog and started again. Another tester used an earlier copy of the archive as the new one, and all that the copy had became unreadable.
The page now has one entry of a high level for the kept segments, and one for the gap. Appending the gap to the old entries would let a later combination span it, also in an earlier build.
A fork is not resolved across such a gap. `TestNewArchiveKeepsTheSegmentsOfAnEarlierCopy` fails with the first version. The copy's pieces, which have less than one segment of each log, still count as lost.
The tester's script reads a stream whose lookup crosses the gap, which stays `unavailable`; a replay gets those events.

**Tests.** `TestNewArchiveStartsAfterADeletion`, and `TestNewArchiveContinuesAfterTheEventsThatWereLostWithThePreviousOne` on real processes, with a restore from the new archive.

**Cost.** Such a log gets no stream tables, so a lookup asks each later segment. A stream without a later event is `unavailable`, because the lost part may have it. `verify` keeps reporting the loss.
