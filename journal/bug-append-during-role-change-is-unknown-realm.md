# An append during a promotion got the final `unknown_realm`

**Found by** an independent model tester of recorded histories, twice under load. The cause is from reading.

**Symptom.** `realm "hq" has no link to a realm "hq"`.

**Cause.** A node that was still the standby forwarded it to a peer that already served `hq`, which looked for a link.

**Fix.** That peer answers `unavailable`.

**Test.** `TestAppendThatAPeerForwardsInItsEarlierRoleCanBeRetried`.

**Cost.** None.
