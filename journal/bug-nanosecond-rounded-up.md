# The last nanosecond of an hour counted for the next one

**Found by** an independent model tester (builds).

**Symptom.** The partition of the late event stayed `built`.

**Cause.** The number was parsed as a float64.

**Fix.** Its digits are truncated.

**Test.** `TestEventHasEachTimeThatItsValueCanMean`.

**Cost.** None.
