# A valid range was refused, depending on its year

Found by an independent model tester. `job apply` refused the input `rollup/{2027-03-01..{day}}`.

**Cause.** Validation tried only samples at 2027-01-01. Schedules had the same mistake.

**Fix.** It also tries the values at the template's constant bounds, and further ticks.

**Test.** `TestRangeWithAVariableAndAConstantBoundIsValid`. **Cost.** Such a job needs format version 2, because the previous release would skip it.
