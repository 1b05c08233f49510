# Daylight saving removed compartment 02

**Found by** an independent model tester (clients).

**Symptom.** `climate/2027-03-28/{01..04}` of a daily job had three names, in inputs, schedules, backfills and taints.

**Cause.** Two digits after a date were taken for an hour.

**Fix.** A declared time without an hour has none. Without a declared time, the schedule or the variable's name must mark the hour. See [times-in-names](times-in-names.md).

**Test.** `TestRangeTakesItsTimeFromTheFormatOfItsJob`, `TestRequestTakesItsTimesFromTheFormatOfItsJob`.

**Cost.** A job without `time` whose schedule is `%Y-%m-%d/{01..04}`, and whose variable is not called `hour`, now builds a partition for the skipped hour.
