# Killing a job's processes

## Problem

No process of a job may survive a cancel, a timeout, the loss of the lease or a SIGKILL of the worker, even one that calls
`setsid`. There are no cgroups and no privileges. One host must carry 800 workers with 8,000 jobs.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Process group and `Pdeathsig` | `setsid` leaves the group, and `Pdeathsig` reaches only the first process. |
| PID namespace per job | It needs user namespaces, which many systems disable. |
| One subreaper process per slot | It was the first plan, because it knows exactly whose orphans it has. But a Go process has several threads, and 8,000 of them exceed the default `kernel.pid_max` of 32,768. |
| The job's first process as the subreaper | Go cannot call `prctl` between fork and exec, so each run would start the Go runtime once more. The job would also get children that it does not expect. |
| One subreaper per worker, which reads the run ID from an orphan's environment | `env -i`, or a daemon that rewrites its title, loses the ID. The orphan would be killed when another job ends. |
| One subreaper per worker, with a tag in `RLIMIT_LOCKS` | Chosen. The kernel ignores this limit, and it survives fork, exec, `setsid` and a cleared environment. |

The supervisor signals only its own unreaped children and their groups, so a process ID cannot have been reused. Each exit
hands it the next generation. It also holds each job's deadline, so a job dies on time while its worker is stopped with SIGSTOP.

There is no SIGTERM with a grace period. After a cancel the run has already ended, so its replacement may start at once.

Two cases remain. If worker and supervisor get SIGKILL together, only each job's process group dies (see [review](review.md)). And if the whole
machine is frozen, a job can outlive its lease; the store refuses its result.

## Measurements

On a loaded host, a worker with 400 live jobs had 10 threads and 40 MB resident. A no-op run cost the worker process 2.3 to
3.7 ms of CPU, three quarters of it in the kernel; that was not profiled.

A test that lists a job's descriptors found two that the worker had inherited from its shell. The supervisor now marks all of them close-on-exec.
