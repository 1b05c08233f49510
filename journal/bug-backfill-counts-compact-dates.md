# A backfill of two compact days requested 71 partitions

**Found by** an independent model tester (builds), as a lead, and reproduced in virtual time.

**Symptom.** `{20270131..20270201}` included `20270199`. Those wants failed the backfill if the job declared its time, and were built otherwise.

**Cause.** Only the intervals of inputs counted in the format of their job.

**Fix.** A new backfill stores the unit in the interval if its job reads those numbers as times and the count differs. So its names do not depend on later definitions.
A list, as for inputs, would fit only 450 days or 15 days of hours into a range. A taint keeps the numbers, which include every time.

A constant interval in an input had the same fault, and gets its unit when it is expanded. Across the end of a year it is still refused, because a definition is validated without the job of its input.

**Tests.** `TestBackfillCountsCompactTimesAsTimes` and `TestConstantInputCountsCompactTimesAsTimes`.

**A regression.** The first fix sent the unit unless the owner was known to be older. A reviewer's cut-off site of the previous release then never answered.
The unit now needs a link with format version 4, and any other realm gets a list. The test is `TestBackfillNamesTheUnitOfItsTimesOnlyToARealmOfFormatVersion4`.

**Cost.** For such a realm, a range that does not fit as a list is refused.
