# A late event missed its period next to a daylight saving change

Found by an independent model tester. With a weekly schedule in Europe/Amsterdam, an event of 2026-03-29 left `week/2026-03-23` in use.

**Cause.** A schedule that names hours adds its offset in wall clock time. The search for an event's period added it in elapsed time, and named a partition that no tick builds.

**Fix.** The search takes the ticks around both readings of the offset, asks the schedule for their partition times, and selects the last one up to the event.

**Test.** `TestEventNextToADaylightSavingChangeSelectsThePartitionOfItsPeriod`.

**Cost.** A second search for the previous tick, only within the offset of a change.
