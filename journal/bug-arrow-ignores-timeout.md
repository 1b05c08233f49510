# An Arrow read waited for `min_position` without its timeout

**Found by** an independent model tester of the core.

**Symptom.** With the uplink cut, it had no answer after 45 s.

**Cause.** The read that precedes the status left out `min_position`, as for a subscription.

**Fix.** That read waits for it.

**Test.** `TestArrowReadWaitsForMinPositionOnlyWithinItsTimeout`.

**Cost.** None.
