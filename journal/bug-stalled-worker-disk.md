# The work before and after a job had no deadline

**Found by.** An independent model tester.

**Symptom.** A worker whose work or output directory blocked renewed its leases without end. On a slow link, an attempt with a timeout of 3
s ran for 34 s while its input was copied.

**Cause.** Only the process had a deadline, and a context does not interrupt a system call.

**Fix.** The file operations of a run execute in a goroutine that the run can leave behind. Preparation counts toward the job's timeout. Any
step fails after four lease timeouts without progress; a wait for the store is not a stall.

**Test.** `TestTimeoutEndsARunWhoseInputCopyIsBlocked` and `TestWatchdogAbandonsOnlyAStepWithoutProgress`.

**Cost.** A job has less time if its inputs are slow to copy. A blocked step keeps a thread until the disk answers. A large output is synced
every 64 MiB.

**A second path.** Another model tester found that the search for lost inputs after a failed launch opened the stalled file again, outside the
watchdog. It now runs under it, and not after a stall. `TestRunWithoutATimeoutEndsIfItsInputIsBlocked` shows it.
