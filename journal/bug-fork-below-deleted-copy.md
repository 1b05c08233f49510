# A fork within a deleted part of a mirror was never reported

**Found by** an independent model tester.

**Symptom.** Headquarters was restored to a position that a site had already deleted from its filtered copy. The site stopped mirroring, showed no fork,
and refused `fork resolve`.

**Cause.** A transfer compares hashes at the source's end. The site could not read that position, and retried.

**Fix.** After that error the lineages decide, which outlive deletion: a history that starts before the mirror's end is a fork.

**Test.** `TestForkWithinTheDeletedPartOfAFilteredCopyIsReported`.

**Cost.** None measured. The resolution fetches the copy from the start.

## Still open: the shared prefix

The resolution treats the whole old copy as abandoned, so it also refuses a reader that has seen only shared events.

Raising the new history's base to the lineages' shared end, through the watermark command, needs no new format, and was built. The merged order then takes the shared prefix
from the fork archive, where it is deleted. In the test a merged replay from the start went from 102 events to `events_deleted`, so the change was dropped.
Reading that prefix from the new copy was not built: two filtered copies can differ in their late events, so a safe refusal could become a gap.
The test is `TestKnownIssueForkBelowTheFloorOfAMirrorKeepsTheSharedPrefix`.
