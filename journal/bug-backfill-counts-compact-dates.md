# A backfill of two compact days requested 71 partitions

**Found by** an independent model tester (builds), as a lead, and reproduced in virtual time.

**Symptom.** `{20270131..20270201}` included `20270199`. Those wants failed the backfill if the job declared its time, and were built otherwise.

**Cause.** Only the intervals of inputs counted in the format of their job.

**Fix.** A new backfill stores the unit in the interval if its job reads those numbers as times and the count differs. So its names do not depend on later definitions.
A list, as for inputs, would fit only 450 days or 15 days of hours into a range. A taint keeps the numbers, which include every time.

A constant interval in an input had the same fault, and gets its unit when it is expanded. Across the end of a year it is still refused, because a definition is validated without the job of its input.

**Tests.** `TestBackfillCountsCompactTimesAsTimes` and `TestConstantInputCountsCompactTimesAsTimes`.

**Cost.** Such a backfill is refused until its realm has format version 4.
