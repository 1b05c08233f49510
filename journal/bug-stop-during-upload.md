# SIGTERM during an upload used an attempt

**Found by.** An independent model tester.

**Symptom.** With an fsync of 150 ms, a worker was stopped while it stored 16 MiB. The run ended as `lease_expired`.

**Cause.** The upload used the whole shutdown timeout, which left no time for any report.

**Fix.** Reading and storing a result ends 1 s after the stop. The remaining 2 s are for `worker_stopped`.

**Test.** `TestWorkerThatStopsDuringAnUploadReturnsTheRun`.

**Cost.** A job whose upload needs another 1 to 3 s is repeated, where it succeeded before.
