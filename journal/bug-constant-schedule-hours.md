# A late event missed an hour that the schedule does not name

Found by an independent model tester. With the schedule `rollup/{north,south}/%Y-%m-%dT{06..18}`, an event of 21:30 left a client's partition of 21:00 in use.

**Cause.** An earlier fix made the schedule's path the default also for a source with variables. That path has only its constant hours.

**Fix.** If the schedule's path lacks the unit of the pattern's time variable, an event also selects the partition that follows from the variable's name.

**Test.** `TestEventSelectsItsOwnHourIfTheScheduleHasConstantHours`.

**Cost.** The event still rebuilds all constant hours of its day, because any of them may cover its time. A source's `partition` avoids that, and is needed for unscheduled hours in another format, such as `%Y%m%d%H`.
