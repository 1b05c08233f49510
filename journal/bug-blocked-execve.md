# One blocked execve disabled every kill on its worker

**Found by.** An independent model tester.

**Symptom.** A job's interpreter was on a mount that did not answer. A canceled job of the same worker then ran beside its replacement, and
another outlived its timeout.

**Cause.** The supervisor called `ForkExec` in the loop that enforces deadlines. `vfork` suspends the caller until the child's `chdir` and
`execve` return.

**Fix.** The supervisor starts only its own executable, as a launcher. That process changes the directory and executes the job, and can be
killed like one.

**Test.** `TestBlockedExecveDelaysNoOtherJob` blocks `execve` with a file lease.

**Cost.** About 12 ms of CPU time for each job (100 launches of `true` on a loaded host), and one more descriptor in the supervisor.
