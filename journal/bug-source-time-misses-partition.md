# A late event missed a partition that is coarser than its name

Found by an independent model tester. With quarter-hour rollups, a reading of 09:07 did not make 09:00 stale. A Unix time from a CSV file, which is a string, counted as invalid.

**Cause.** The event's own time was formatted as the partition's name, and only JSON numbers were Unix times.

**Fix.** If no adjacent tick builds that name, the previous tick's partition is examined too. Always taking the previous tick would be wrong
for `5 * * * *`, where 09:02 belongs to hour 09. Strings of 10, 13, 16 or 19 digits are Unix times, and `t` and `z` may be lower case.

**Test.** `TestEventBetweenTwoTicksSelectsThePartitionOfItsPeriod`.

**Cost.** A bisection for the previous tick, once per partition and page of events. A linear search took 11 ms for `* * 9-17 * * *`. An event in a gap of the schedule, such as a weekend, rebuilds the partition before the gap.
