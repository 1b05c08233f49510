# An output that retention has deleted once is never kept again

**Open.** An independent model tester found it. A calibration was unused for one retention window, and was then read by every run through the uplink.
During a cut the node restarted, which emptied its cache of uplink reads, and every run ended as `inputs_deleted`.

**Cause.** A checkpoint can keep only what the previous one or the newly deleted files have. Nothing stores an output again that a run has fetched.

**Considered, not built.**

- The checkpoint's writer fetches the outputs that have recent consumers. Deletion would then depend on the uplink's speed, and a stream that a checkpoint has omitted would return, on which the evaluation of appends depends.
- Keeping the output of every current instance. The checkpoint would grow without a limit.
- Tainting the input during a cut. Its sources are probably deleted too, and the taint would replace every consumer.

**Workaround.** Taint the input once before the next cut. The new output stays local while runs read it.

**Test.** `TestKnownIssueDeletedOutputIsKeptAgainOnceARunHasReadIt`.
