# A wrong clock on one node truncated a run's log

**Found by** an independent model tester of the core.

**Symptom.** `run logs --follow` ended before the last output of a canceled run, with exit status 0.

**Cause.** The end of the lease was compared with the system clock.

**Fix.** It uses the realm clock.

**Test.** `TestLogOfACanceledRunDoesNotEndByTheSystemClock`.

**Cost.** None.
