# An unreadable time selected the wrong partition

**Found by** a model that read the manual.

**Symptom.** A late event with `01/12/2026` counted at its commit time, and one with `2026120109` in the year 2034. The right partition stayed `built`.

**Cause.** The reader guessed one time where it had no evidence.

**Fix.** An unreadable value selects every partition that its stream can belong to. Ten or twelve digits select both readings. An event without the field keeps its commit time, which is the only time that its job can use.

**Test.** `TestEventWithAnUnreadableTimeMakesEveryTimeOfItsStreamStale`, `TestEventHasEachTimeThatItsValueCanMean`.

**Cost.** A feed in an unreadable format rebuilds all its partitions after each pause, in the background. `invalid_time_count` shows why.
