# A site's inputs ignored the zone of a job of headquarters

**Found by** an independent model tester (clients).

**Symptom.** `@hq/prices/{day}T{00..23}` failed on the day of 23 hours, and with `%z` on every day.

**Cause.** Inputs searched only the jobs that the site runs or publishes.

**Fix.** They also search the mirrored catalog of the input's owner.

**Test.** `TestInputsOfASiteUseTheTimeZoneOfAJobThatHeadquartersRuns`.

**Cost.** One read per remote input that has an hour and no local job. A site to which that job is not exported must still name the zone.
