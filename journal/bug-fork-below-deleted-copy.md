# A fork within a deleted part of a mirror was never reported

**Found by** an independent model tester.

**Symptom.** Headquarters was restored to a position that a site had already deleted from its filtered copy. The site stopped mirroring, showed no fork,
and refused `fork resolve`.

**Cause.** A transfer compares hashes at the source's end. The site could not read that position, and retried.

**Fix.** After that error the lineages decide, which outlive deletion: a history that starts before the mirror's end is a fork.

**Test.** `TestForkWithinTheDeletedPartOfAFilteredCopyIsReported`.

**Cost.** None measured. The resolution fetches the copy from the start.
