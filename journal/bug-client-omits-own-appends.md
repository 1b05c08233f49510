# A Go client's read of several realms omitted its own appends

**Found by** the manual's known issues.

**Symptom.** Once a forwarded append was older than `RetryTimeout` and not mirrored, replays and listings succeeded without it.

**Cause.** Only a read of one realm failed at that timeout.

**Fix.** Every read fails with `unavailable`. It now waits only for the appends that its origins and its prefix select, so a read of other realms has no delay.

**Test.** `TestUnmirroredAppendFailsOnlyTheReadsThatWouldOmitIt`.

**Cost.** If a site is cut off between its acknowledgement and the shipping of that append, this client needs stale reads or an origin filter until it returns. Subscriptions are unaffected.
