# Two workers with one name completed no job

**Found by.** An independent model tester.

**Symptom.** Two workers with the same `--name` were restarted after each exit. After 45 s, 20 restarts and 88 runs, none of four wants was
satisfied.

**Cause.** A replaced process killed its jobs and exited, and its restart replaced the other.

**Fix.** A replaced process takes no further runs, finishes those that it has, and then exits with the same error.

**Test.** `TestReplacedWorkerFinishesItsRuns`.

**Cost.** The two still replace each other while idle, and share the slots of one name.
