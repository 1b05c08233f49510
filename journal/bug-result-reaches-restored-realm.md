# A result that reached a restored realm repeated log lines, or lacked a part of its output

An independent model tester reported that a run's log can repeat lines after a restore. The second effect was found while reproducing the first.

**Cause.** A worker retries its appends through an outage, so the first append that a restored realm sees can be a run's result.

- The realm stored it, but the worker turned the other history into an error. It then stored the rest of the log again, as it does for a run that another writer has ended.
- An output above 512 KiB is stored in several appends, and none had a condition. If the backup preceded the first, the partition was built, and every read of its output failed the hash check.

**A wrong guess** was the `from` of `GetRunLogs`, which has no history. A restore only shortens a log, so that cannot repeat a line.

**Fix.** A stored append stops the worker but is no error. Each chunk of an output expects the version of the previous one, so the result is refused and the run's lease expires.

**Tests.** `TestLogHasEachLineOnceIfTheResultReachesARestoredRealm` and `TestRunDoesNotSucceedIfARestoreHasLostAPartOfItsOutput` in `internal/orchestrator/worker`.

**Cost.** None. A worker of an earlier release still has both faults.
