# A schedule that changed during a power cut dropped the missed ticks

A lead of an independent model tester, reproduced in virtual time.

**Cause.** After a long power cut, schedules wait until the clock is confirmed, but imports do not. A changed `cron` starts at its import, so the old schedule's ticks neither fired nor were recorded as skipped.

**Fix.** The import of such a change waits while the old schedule has a tick that is over a second late and can fire.

**Test.** `TestTicksOfAPowerCutFireBeforeAChangedScheduleIsImported`.

**Cost.** That realm's jobs and requests wait too, for at most `clock_step_delay`. A local `job apply` during that time replaces the schedule at once, which then [takes over the missed periods](bug-changed-cron-skips-period.md).
