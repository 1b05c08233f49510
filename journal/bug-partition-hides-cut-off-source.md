# `partition show` did not say that a source's realm was cut off

**Found by** an independent model tester (builds).

**Symptom.** A want said `unconfirmed`, but the partition showed as `built` without that flag.

**Cause.** Only the scheduler told the evaluator which mirrors lag.

**Fix.** A query tells it which realms are cut off. It cannot see a slow catch-up, which takes samples over time.

**Test.** `TestPartitionSaysThatARealmAmongItsSourcesIsCutOff`.
