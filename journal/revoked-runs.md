# Keeping a successor from overlapping a revoked job

## Problem

A cancel or taint sealed a run and freed its partition in one append. A worker that was cut off kept the job until its
lease ended, up to 27 s, while the successor ran elsewhere. Every check read the log, in which the two runs never overlap.

## Options

| Option | Result |
| --- | --- |
| Make a cancel a request, and let the worker or the lease end the run | Not built. A taint relies on the seal to stop a run with another realm's tainted input from publishing, and `run cancel` would return a live run. |
| Always wait for the lease | Not built. Each taint of a live run would cost 30 s. |
| Keep the wait in the scheduler's memory | Not built. A failover would forget it or restart it. |
| Keep the ended run in the folded state until a confirmation, or until the [lease clock](run-leases.md) passes its lease | Chosen. |

The confirmation is an empty `LogChunk` whose event ID is the nonce of the worker process. A new event type would be refused
by nodes of format version 1, and would have made every cancel wait for the lease during a rolling upgrade. The first design had no nonce.
That was wrong: two processes with one name both receive an assignment, and the one that lost the race to start it would have confirmed for the other.

With real processes on a loaded host, the successor was scheduled 11 and 28 ms after the revocation when the worker was
reachable, and after 6.4 s when it was isolated, with a lease of 6 s.

## A stopped supervisor

The supervisor already enforced the deadline of a stopped worker. With SIGSTOP for both processes, the job survived. Its Go timer
is now a POSIX timer on `CLOCK_BOOTTIME` that sends SIGCONT, which also replaces the polling for a suspend.
SIGKILL would have worked through the group guard, but ends all jobs of the worker for one deadline. A machine that is
frozen as a whole still resumes its job for a moment before the kill; no process on that machine can prevent this.

## Checks

Each job of the fault suite appends its run ID and the machine's uptime to a file every 100 ms, and the checker compares the
intervals. They lie within the real ones, so it reports no false overlap and can miss one below 100 ms.

| Faults, on the code before the fix | Histories with an overlap |
| --- | --- |
| Existing worker faults, 3 build requests per second | 0 of 2 |
| The same, 30 requests per second | 0 of 2 |
| Isolate a worker, then taint or cancel its runs | 1 of 3 |
| The same with that worker drained, and a pause between faults | 3 of 3 |

The guess that more random requests would suffice was wrong: 20 s had three worker faults and about 20 canceled runs.
The drain keeps the successor from going to the isolated worker, which is the least utilized.

With the same check, the scheduler's simulation failed on 12 of 12 seeds before the fix, and the system simulation on 1 of 12.
