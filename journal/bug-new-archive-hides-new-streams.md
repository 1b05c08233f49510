# Every stream read of a mirror needed the oldest part of the archive

**Found by** an independent model tester.

**Symptom.** After `new-archive`, or during an outage of the archive, a restarted node of headquarters answered 503 for every stream of a site,
even one whose only event was local. A warm cache hid it.

**Cause.** Each stream read asks whether the mirror is a filtered copy. `readCoverage` looked up the head of the placeholder stream.
An unfiltered mirror has none, so that lookup went down to position 1.

**Fix.** `readCoverage` first asks `isFilteredUpTo`, which takes the answer for the archived prefix from the replicated state.
`export.Log.IsFiltered` itself now [does the same](bug-site-returns-after-new-archive.md).

**Tests.** `TestMirroredStreamWithLocalEventsIsReadableWithoutTheArchivedPrefix` fails without the fix. The tester's script passes on real processes, for a new archive and for an outage.

**Cost.** Stream lists and prefix filters now load the mirror's cached lineage, as stream reads already did. Not measured.
