# A store outage used an attempt of a healthy job

**Found by.** An independent model tester.

**Symptom.** Two of three nodes were down for 30 s, and a want with `max_attempts: 1` failed.

**Cause.** The worker must kill a job whose lease it cannot renew, and reported that as `lease_expired`, although the scheduler's lease
clock had stood still.

**Tried.** Rejected without a trial: treating every such kill as free. A job that starves its own worker would then repeat forever.

**Fix.** The worker reads how far the lease clock has advanced since its last timely renewal. Below three quarters of the lease it reports
`store_unavailable`, a cancel, which no release counts as an attempt.

**Test.** `TestJobIsKilledWhenItsLeaseCannotBeRenewedAndAFinishedResultIsKept`, which expected the old outcome, and
`TestLeaseThatLapsesWhileTheStoreIsAvailableUsesAnAttempt`.

**Cost.** One read after a lapsed lease. The job is still killed and repeated.

**After a step back of the clock**, an outage during the copy of inputs still used an attempt, because the worker measured it in commit times, which then stand still.
It now also counts its own monotonic time. Test: `TestOutageDuringTheCopyOfInputsUsesNoAttemptAfterAStepBackOfTheClock`.
