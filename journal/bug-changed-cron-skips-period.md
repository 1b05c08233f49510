# A changed cron expression skipped a period

**Found by** an independent model tester (builds), as a lead, and reproduced in virtual time.

**Symptom.** A daily job was moved from 06:00 to 02:00, at 03:00. Nothing requested that day's partition, and nothing recorded the gap.

**Cause.** A changed schedule started at its change. The old tick was ahead and the new one had passed.

**Fix.** If the new schedule's next tick does not build the partitions of the old one's next tick, and an earlier one does, it starts with that one.
Starting every changed schedule at the old one's last tick was rejected without being built: a change from days to minutes would fire 100 ticks that nobody asked for.

**Test.** `TestChangeOfTheCronExpressionSkipsNoPeriod`.

**Limit.** A change of `offset` or `partition` alone still only renames the later ticks.
