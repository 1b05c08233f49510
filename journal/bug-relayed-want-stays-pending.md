# A want for a relayed realm without jobs stayed pending

Found by an independent model tester. The owner did not mirror the requester, so neither a TTL nor a cancel ended the want. It had since been bounded at 5 to 10 minutes.

**Cause.** Only a realm with jobs declares its mirrors.

**Fix.** If the complete mirror shows no declaration at a contact 5 s after the want, the owner has no job and the want fails.
Declaring in every realm was rejected, because a realm without builds appends nothing.

**Taints and backfills** for such a realm stayed pending. They now fail after 5 to 10 minutes of contact. A realm that has never had a job has no instance, so the failed taint leaves none in use.
One for an owner with jobs that does not mirror the requester still waits, because ending it would release the tainted instances. A wait for either watched only the owner's stream,
so it also missed an admin's abandonment; it now reads the request again every 10 s.
Tests: `TestTaintAndBackfillForARelayedRealmWithoutJobsFail` and `TestWaitForATaintOfACutOffRealmEndsOnceItIsAbandoned`.

**Test.** `TestWantForARelayedRealmThatNeverMirrorsTheRequesterFails` had an owner without jobs and expected the long wait. It now has both cases.

**Cost.** A want fails if the owner gets its first job more than 5 s later. That is not special to a relay: an owner that receives a want before its job fails it at once.
