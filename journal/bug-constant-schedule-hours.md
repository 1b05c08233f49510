# A late event missed an hour that the schedule does not name

Found by an independent model tester. With the schedule `rollup/{north,south}/%Y-%m-%dT{06..18}`, an event of 21:30 left a client's partition of 21:00 in use.

**Cause.** An earlier fix made the schedule's path the default also for a source with variables. That path has only its constant hours.

**Fix.** If the schedule's path lacks the unit of the pattern's time variable, an event also selects the partition that follows from the variable's name.

**Second fix.** That covered only the ISO format and a pattern with one variable named after a unit. With `%Y%m%d{06..18}` or `{day}/{hour}`, the hour was still missed.
Now each number in the schedule's path is also replaced in turn by the event's value of the unit below the path's shortest verb.
The number need not be an hour: a name that matches no instance is ignored, and one that does has the same sources.
Listing every built partition of the day was rejected, because each event would then rebuild all of them.

**Tests.** `TestEventSelectsItsOwnHourIfTheScheduleHasConstantHours` and `TestEventSelectsItsUnscheduledPartitionInTheFormatOfTheSchedule`.

**Cost.** The event still rebuilds all constant hours of its day, because any of them may cover its time. A source's `partition` avoids that. Each number in the path adds one expansion and its reads per distinct time.

**Without a schedule**, a variable named `day` was taken to be in the format `2027-01-09`, so `rollup/20270109` missed every late event. An independent model tester gave that lead.
An event now also selects the formats without separators, for up to two more reads per distinct time. Test: `TestEventSelectsItsPartitionInTheCompactFormatsOfItsVariable`.
