# An output that retention has deleted once is never kept again

**Fixed for the workers that have read the output.** An independent model tester found it. A calibration was unused for one retention window, and was then read by every run through the uplink.
During a cut the node restarted, which emptied its cache of uplink reads, and every run ended as `inputs_deleted`.

**Cause.** A checkpoint can keep only what the previous one or the newly deleted files have. Nothing stores an output again that a run has fetched.

**Considered, not built.**

- The checkpoint's writer fetches the outputs that have recent consumers. Deletion would then depend on the uplink's speed, and a stream that a checkpoint has omitted would return, on which the evaluation of appends depends.
- Keeping the output of every current instance. The checkpoint would grow without a limit.
- Tainting the input during a cut. Its sources are probably deleted too, and the taint would replace every consumer.

**Fix.** A worker stores each output that it has read from below its realm's first local position in a file that is named by the hash, and verifies that at each use.
The status that it reads for the job's endpoint already has that position. A realm that has deleted nothing never accesses the cache, and the store is unchanged.
The first version read the cache only after `events_deleted`. But a stalled uplink gives `unavailable`, which the worker retries, so the cache is now read first.
A copy in another stream would serve every worker, but an earlier release would keep that stream for ever (by reading).

**Replaced** by [copies in the store](retention-of-outputs-and-messages.md). The store did not keep the output again. A worker that has not read it, or has evicted it, needs the uplink,
and so does a client. Taint the input once before the next cut; the new output stays local while runs read it.

**Tests.** `deleted_outputs_test.go` in `internal/orchestrator/worker`. On real processes, the tester's script built 0 of 20 forecasts during the cut with 2644ca7, and passes with the fix.

**Cost.** 128 MiB and 1,024 files per state directory, and up to as much again for each run that is adding files. Copies of deleted outputs stay there until they are evicted.
