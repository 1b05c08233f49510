# A clock step changed the length of `optional_after`

Found by an independent model tester. After a corrected error of 30 days, a new want with `optional_after: 2s` waited for that long. A step forward ended the wait at once.

**Cause.** The deadline counted from the want's commit time, which stays in the future after a step back. Steps moved only TTLs and retry delays.

**Fix.** The fold keeps the start as a reading of the realm clock, and moves it like the others. It is derived from existing events.

**Test.** `TestOptionalAfterKeepsItsDurationAcrossClockSteps`.

**Cost.** One `ClockRead` event after such a want while commit times are ahead. A want from an earlier release's checkpoint, or from before its job had optional inputs, still counts from its commit time.
