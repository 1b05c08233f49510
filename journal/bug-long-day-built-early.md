# An hourly schedule built the day of 25 hours before its end

**Found by** an independent model tester (clients, by reading).

**Symptom.** With a daily partition and `offset: -24h`, the tick at 23:05 named its own day.

**Cause.** The offset of an hourly schedule counted elapsed time.

**Fix.** For a partition without an hour, an offset of a day or more counts on the wall clock.

**Test.** `TestHourlyScheduleBuildsADayOf25HoursAfterItsEnd`.

**Cost.** None.

Another tester found the same with `@every 1h`, which the fix had excluded. The test is `TestIntervalScheduleBuildsADayOf25HoursAfterItsEnd`.
