# `$maxAge` used the node's system clock

It was a lead of an independent model tester. A KurrentDB read compared commit times, which follow the realm clock, with the system clock of the node that answered.
A node whose clock was a day ahead hid the events of the last day, and one that was behind showed expired events.

The cutoff now comes from the realm clock, at the cost of one local status call for a stream with `$maxAge`.

`TestMaxAgeFollowsTheRealmClock` in `internal/server/kurrentapi` failed before. A first test on real processes was dropped, because the harness shifts only the clock that consensus reads, so it could not have failed.

**A second lead was not real.** A stream with `$maxAge` whose events are only in an unavailable archive might have been read as empty. On real processes, with the archive unmounted,
forward and backward reads of an own and a mirrored stream all failed. The search for the first visible event passes every error on, apart from `events_deleted` at a site.
