# A source with its own `partition` missed late events between two ticks

Found by an independent model tester. A quarter-hour job stated the schedule's format in its source. A late reading of 09:07 left the partition of 09:00 built, and a later want was satisfied by it.

**Cause.** Only the default mapping looked for the period that contains the event. The explicit one examined only the partition of 09:07, which does not exist.

**Fix.** If the schedule's format puts the event between two ticks, the source's format is also applied to the start of that period.
If the schedule has constants, such as `%H:{00,15,30,45}`, the nearest earlier scheduled partition is added.

**Rejected without being built.** Adding all that the default mapping selects: the key exists to avoid the rebuild of every partition of a tick.

**Test.** `TestSourceWithItsOwnPartitionSelectsThePeriodOfAnEventBetweenTwoTicks`.

**Cost.** As without the key, an event outside the scheduled hours now rebuilds the last scheduled partition before it. Events from before the upgrade are not examined again.

**A regression.** The first version expanded the schedule's range for each event. An independent model tester showed that 2,880 events with 960 partitions per tick stopped the scheduler for 20 s.
The scheduled values of the constant unit are now computed once per source (`TestSourceWithItsOwnPartitionDoesNotExpandTheScheduleForEachEvent`).
