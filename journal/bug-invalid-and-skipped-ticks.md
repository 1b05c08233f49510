# An invalid tick stopped its schedule, and skipped ticks left no record

Found by an independent model tester. After one tick with an empty range, such as `{%S..57}` at second 58, no tick fired again. Ticks beyond `catch_up` vanished silently.

**Cause.** The tick's error discarded the whole step, which was then repeated. Nothing wrote down what `catch_up` dropped.

**Fix.** `ScheduleFired` has `error` and `first_skipped_tick`, and the leader logs both.

**Tests.** `schedule_gaps_test.go`. **Cost.** Two optional fields.
