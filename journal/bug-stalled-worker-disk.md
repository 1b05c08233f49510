# The work before and after a job had no deadline

**Found by.** An independent model tester.

**Symptom.** A worker whose work or output directory blocked renewed its leases without end. On a slow link, an attempt with a timeout of 3
s ran for 34 s while its input was copied.

**Cause.** Only the process had a deadline, and a context does not interrupt a system call.

**Tried.** At first the preparation and the process shared one timeout. Another model tester showed that an outage of 12 s then failed a
healthy want, and that the search for lost inputs after a failed launch opened the stalled file again, outside the watchdog.

**Fix.** The file operations of a run execute in a goroutine that the run can leave behind. The job's timeout bounds the preparation, and
then the process. Any step fails after four lease timeouts without progress; a wait for the store is not a stall. A preparation that times
out uses no attempt if the lease clock has stood still for a quarter of the timeout.

**Test.** `TestTimeoutEndsARunWhoseInputCopyIsBlocked`, `TestRunWithoutATimeoutEndsIfItsInputIsBlocked`,
`TestOutageDuringTheCopyOfInputsUsesNoAttempt` and `TestWatchdogAbandonsOnlyAStepWithoutProgress`.

**Cost.** An attempt can take twice its timeout. A blocked step keeps a thread until the disk answers. A large output is synced every 64
MiB.
