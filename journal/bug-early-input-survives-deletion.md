# A cut-off site never tainted the inputs of early ticks whose wants were deleted

Found by an independent model tester. Retention deleted the wants of ticks that had fired early, and the clock was corrected during a cut. Their unscheduled inputs stayed built, and later runs used them.

**Cause.** The retraction learns a tick's partitions from its wants, and took a deleted want for one that never existed.

**Fix.** For a deleted want, it expands the tick with the job's current schedule.

**Test.** `TestInputsOfEarlyTicksWhoseWantsAreDeletedAreTainted`.

**Limits, by reading.** Retention keeps the last 1,024 deleted ticks of a job and no deleted request to another realm. During a cut, the retraction misses the earlier ticks, those of a job
that has been deleted or has another schedule since, and the inputs that another realm built for deleted requests. Waiting for the uplink was rejected, because no schedule fires during a retraction.
