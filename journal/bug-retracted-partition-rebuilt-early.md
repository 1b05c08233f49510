# A late event rebuilt retracted partitions before their ticks

Found by an independent model tester. After a corrected clock error, a rebuild of a shared input also rebuilt the five partitions that had been tainted as early. Their ticks then reused those runs.

**Cause.** A cascade spared a retracted consumer only if its own taint was a retraction.

**Fix.** Every cascade spares it. Its tick, a want, or a taint that names it builds it again.

**Test.** `TestTaintOfAnInputRebuildsNoRetractedPartitionBeforeItsTick`. **Cost.** None.
