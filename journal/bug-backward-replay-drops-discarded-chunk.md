# A backward merged replay omitted large events

**Found by** an independent model tester (core), before any release had it.

**Symptom.** With 24 sites and one event of 1 MB each, `replay --backward` printed 5 and exited with 0.

**Cause.** The limit on the memory of a merged page returns read events to their scan. A backward scan that had reached its end stayed ended. The test had three events per origin, so no chunk ended its scan.

**Fix.** The scan gets both of its bounds back.

**Test.** `TestMergedPagesOmitNoEventOfADiscardedChunk`.
