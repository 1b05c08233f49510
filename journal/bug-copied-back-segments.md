# Segments that were copied back failed `verify`, or stayed unreadable

**Found by** an independent model tester, on real processes.

**Symptom.** After `new-archive` and a copy of the old `segments/`, `verify` reported corrupt data for good. After two new archives, the events of the first stayed unreadable.

**Cause.** The lost range ends at the floor, which can be inside an old segment, and `verify` allowed no overlap. `FindSegment` refused a lost entry within a lost catalog as a possible cycle.

**Fix.** `verify` links the segments by the range that the catalog uses. `FindSegment` follows each lost catalog once.

**Test.** `TestLostArchivesAreReadAndVerifiedOnceTheirSegmentsAreCopiedBack` fails without the fix.

**Open.** A new archive does not use the segments of a copy from before a restore of headquarters (`TestKnownIssueNewArchiveKeepsTheSegmentsOfACopyFromBeforeARestore`).
No fix was tried: `recoverUnrecordedPrefix` would find them, but it drops the stream tables, and the effect of that on a mirror's stream reads is unchecked.
