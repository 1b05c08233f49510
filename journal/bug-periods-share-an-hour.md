# Two periods read the same hour, and a shift had no predecessor

**Found by** an independent model tester (clients).

**Symptom.** On the day of 23 hours, `{{hour}..{hour+2}}` of periods of 3 hours read 03 twice. `{hour-8}` named no partition if a shift starts at 02:00.

**Cause.** A skipped result moved in the direction of the offset, and the offset counted from the name 03 of a period that starts at 02:00.

**Fix.** An offset counts from the period's wall clock start. A skipped bound moves into its interval, and a single skipped time stays in its period.

**Test.** `TestPeriodsReadEachHourOnceAndFindTheirNeighbors`: three formats, every start of periods of 2, 3 and 8 hours, both changes.

**Cost.** None.
