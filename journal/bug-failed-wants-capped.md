# 947 failed wants were reported as 100

**Found by** an independent model tester (console).

**Symptom.** The health of a site said "100".

**Cause.** The count stops at 100, and the message did not say so.

**Fix.** It says "at least 100".

**Test.** `TestCountOfFailedWantsAtItsLimitIsALowerBound`.

**Cost.** None.
