# A restore did not ask the other data centre

An independent model tester (operator tools) found two cases, each of which kept 1 of 11 acknowledged events.
After a promotion, a site's `restore` or `recover` reported the new headquarters as `no_answer`. A restore of headquarters neither awaited nor named a standby that had not dialed yet.

**Cause.** The search dialed only `addresses`, not `standby_addresses`. It awaited the mirrored origins, and a standby is never mirrored.

**Fix.** It dials both lists, and awaits the standby of `failover`.

**Tests.** `TestSearchDialsTheOtherDataCentre` and `TestSearchNamesAStandbyThatHasNotDialed`.

**Cost.** A restore or recovery of headquarters waits 15 s for a standby that is down, unless `--ignore-copies` names it.
