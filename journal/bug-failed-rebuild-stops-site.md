# One failed retraining stopped a cut-off site

**Found by** an independent model tester (builds).

**Symptom.** The site had the last model, untainted, and built nothing for the whole cut.

**Cause.** A final failure withdrew the instance, also for a realm that cannot ask for another attempt.

**Fix.** See [held-instances](held-instances.md).

**Test.** `TestUnresponsiveOwnerDoesNotWithdrawAnInputByAFailedRebuild`.

**Cost.** Those results are `stale`.
