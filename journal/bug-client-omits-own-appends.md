# A Go client's read of several realms omitted its own appends

**Found by** the manual's known issues.

**Symptom.** Once a forwarded append was older than `RetryTimeout` and not mirrored, replays and listings succeeded without it.

**Cause.** Only a read of one realm failed at that timeout.

**Fix.** Every read fails with `unavailable`. It now waits only for the appends that its origins and its prefix select, so a read of other realms has no delay.
A tester showed that the first version failed throughout a cut for an append that is never exported to the site. A stale read of that stream now tells.

**Test.** `TestUnmirroredAppendFailsOnlyTheReadsThatWouldOmitIt`.

**Cost.** While that append waits behind a cut or a backlog, this client needs stale reads or an origin filter. Subscriptions are unaffected.
A replay or listing after a forwarded append takes one more read. Beyond 4,096 unmirrored streams, the client also waits for unexported ones.
