# A consumer stayed stale after its job returned

**Found by** an independent model tester (builds).

**Symptom.** Its input was rebuilt while its job was deleted. No want was open afterwards.

**Cause.** Without a job, the rebuild want was satisfied by the stale instance, which ended the obligation.

**Fix.** That append also marks the partition stale, and such a mark waits for the job.

**Test.** `TestConsumerWhoseInputWasRebuiltWithoutItsJobIsRebuiltOnceThatReturns`.

**Cost.** One event.
