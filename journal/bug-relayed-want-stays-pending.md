# A want for a relayed realm without jobs stayed pending

Found by an independent model tester. The owner did not mirror the requester, so neither a TTL nor a cancel ended the want. It had since been bounded at 5 to 10 minutes.

**Cause.** Only a realm with jobs declares its mirrors.

**Fix.** If the complete mirror shows no declaration at a contact 5 s after the want, the owner has no job and the want fails.
Declaring in every realm was rejected, because a realm without builds appends nothing.

**Not fixed.** A taint or backfill for such a realm stays pending.

**Test.** `TestWantForARelayedRealmThatNeverMirrorsTheRequesterFails` had an owner without jobs and expected the long wait. It now has both cases.

**Cost.** A want fails if the owner gets its first job more than 5 s later.
