# A killed worker left processes and directories behind

**Found by.** An independent model tester.

**Symptom.** After SIGKILL for a worker and its supervisor together, a descendant that had called `setsid` ran beside the retry. The
directories of the runs were never deleted.

**Cause.** Only those two processes knew the jobs' tag and the directory.

**Fix.** The directory's name has the tag prefix, and its users hold a lock in it. A starting worker kills the tagged processes of each
unlocked directory of its user, and deletes it. Unfinished files in the output directory are locked and swept in the same way.

**Test.** `TestWorkerRemovesWhatADeadPredecessorLeft`.

**Cost.** Outside the systemd unit, such a process still survives if no worker starts again in that directory: ending it needs a cgroup or a
PID namespace. Directories of the earlier release have no lock and are left alone.

**A regression.** A second model tester deleted an idle worker's directory. The worker recreated it, but locked it only during a run, so a
starting worker killed its supervisor. A worker now keeps its newest lock. `TestIdleWorkerKeepsADirectoryThatItHasRecreated` shows it.

**Examined again, not built.** A third process only moves the case to three kills. A PID namespace needs a user namespace, which changes the job's view of other users and disables setuid programs.
`PTRACE_O_EXITKILL` covers every descendant, but stops each at every signal and prevents debuggers. Each would change jobs that work today.
