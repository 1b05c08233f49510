# A source with a variable ignored the format of the schedule

Found by an independent model tester. With `sensor/{zone}/` and a schedule that has `%z`, no late event made a partition stale.

**Cause.** The schedule's format applied only to a prefix without variables.

**Fix.** The schedule always names the partition, and the stream's variables then replace its values.

**Test.** `TestSourceWithAVariableUsesTheTimeFormatOfTheSchedule`. **Cost.** If one tick names several periods, an event makes all of them stale, unless the source has its own `partition`.
