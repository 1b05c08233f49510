# A scheduled range gave all hours one offset

**Found by** an independent model tester (clients).

**Symptom.** `%Y%m%dT{00..23}%z` requested 22 wrong names on the day of 25 hours.

**Cause.** A second regular expression, which knew fewer forms, decided whether the range or the tick gives the offset.

**Fix.** The range does, unless the hour is the tick's `%H`.

**Test.** `TestScheduledRangeGivesEachHourItsOffset`.

**Cost.** None.
