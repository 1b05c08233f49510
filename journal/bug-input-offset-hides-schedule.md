# An input with an offset made a job forget the time of its schedule

**Found by** a model that read the code for the bugs of ranges.

**Symptom.** A scheduled job without `time` and with an input such as `a/{slot-1}` took the formats of its partitions from the variable's name, or had none. Its late events could then select no partition.

**Cause.** The check of the inputs computed and cached the job's periods before the schedule was compiled.

**Fix.** The inputs are checked after the schedule.

**Test.** `TestInputWithAnOffsetLeavesTheTimeOfTheScheduleIntact`.

**Cost.** None.
