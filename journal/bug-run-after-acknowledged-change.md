# A run ignored an acknowledged drain, job change or cancel

Found by an independent model tester. A run was scheduled up to a few milliseconds after `worker drain` had answered `drained`,
after its job was replaced or deleted, or after its backfill was canceled.

**Cause.** The append of a run had no condition on those streams.

**Fix.** It requires the versions of the worker's stream, the job catalog and the new stream `scheduler/cancels`. Ticks and the ends of wants require the catalog too.
A condition on the backfill's own stream was rejected, because the scheduler appends its progress in the same rounds.

**Tests.** `TestRunIsNotScheduledAfterAChangeThatItIgnores` and `TestDecisionFromAJobDoesNotFollowItsChange`.

**Cost.** Three more conditions per run; not measured. The previous release ignores the new stream, so a backfill that is canceled through one of its nodes keeps the window.
