# A late event was ignored if a value contained the separator of its segment

Found by an independent model tester. With the source `sensor/{bay}-{day}/` and the bay `bay-2`, a late event never made the partition stale.

**Cause.** Every split of the segment gives the same partition, and the search kept only the first. That one was then discarded, because its values were not the job's.

**Fix.** A check is a duplicate only if its values are equal too.

**Test.** `TestLateEventIsFoundIfAValueContainsTheSeparatorOfItsSegment`. **Cost.** One check for each split. Events that were ignored before the upgrade need a taint.
