# Intermittent failures in package tests

One failure rejects a CI run, which tests all packages at once with the race detector. This search covered the 61
packages with tests in `api`, `client`, `examples`, `internal`, `test/checker`, `test/architecture` and the nested
modules. All numbers are from a loaded machine: 20 to 80 test processes on 10 cores, at a load average of 100 to 200.

## Runs

| Method | Runs | Failed |
| --- | --- | --- |
| Each package with `-race`, about half on ext4 | 2,040 | 3 of the 15 runs of `internal/store` |
| The same after both fixes | 1,100, of which 30 of `internal/store` | 0 |
| The slow packages without `-race` | 615 | 0 |
| 9 packages that use real time, stopped at random for 0.1 to 1.3 s with `SIGSTOP` | 259 | 0 |
| 8 of them, stopped for 1.5 to 4.5 s | 160 | 11 of the 20 runs of `internal/store` |
| 274 tests with `-race`, each repeated for 12 s | 258,792 | 0 |
| 72 recent or store tests without `-race`, each repeated for 90 s | 88,738 | 0 |
| The 10 `rapid` properties, which run 100 cases by default | 12,843 to 100,000 cases each | 0 |

With `-race`, 43 packages ran 61 times, 8 ran 35 to 45 times, and 10 slow ones 19 to 25 times. Another 11 runs were
ended by a `SIGHUP` to the runner's process group and are not counted.

Stopping the process was the cheapest method: it needs no CPU time and finds a hidden timeout in a few runs.

`test/simulation` uses only fixed seeds by default, counted from 1. Three processes gave the same trace for the first
four seeds of the system simulation, so the per-process hash seeds do not affect them.

## Init and restore failed on a host that stalled for 2 s

The failures said `every member must be running, but node hq-3 does not answer`, or showed only its code. A probe of a
member shared the 2 s timeout after which a transfer tries the next peer. In `init`, `restore` and `verify`, no other
peer can answer instead, and the founding that follows the probes already waits 8 s.

| Option | Result |
| --- | --- |
| Retry in the tests, or give them a longer timeout | Not built: it hides the same wrong error from an operator. |
| 10 s for transfers too | Not built: a read waits only 5 s for a repair, which must get past a silent peer. |
| 10 s for probes, 2 s for transfers | Chosen. With stops of up to 4.5 s, 0 of 24 runs failed instead of 11 of 20. |

The cost: `init` reports a silent member after 10 s. A refused connection is still reported at once. `verify` would
wait 10 s for a silent peer on every log, so it now skips a peer after one timeout.

## One test made the later ones stall

With only that fix, the new test for a slow member failed in 1 of 6 runs with `-race`: `verify` omitted that member.
The log does not say why; a stall of over 8 s would explain it. A goroutine that slept for 20 ms at a time then showed
that the whole process stalled once in every run, during the parallel tests.

The cause is `TestLargestAppendIsAtomicAndItsRetryIsDuplicate`, which runs before them and leaves the process with 3.6
to 7.3 GB resident. The likely mechanism, which was not confirmed, is the race detector's periodic reset of all its
shadow memory.

| That test | Runs | Longest stall during the parallel tests |
| --- | --- | --- |
| In the same process | 8 | 0.8 to 4.5 s, median 3.9 s |
| Left out | 4 | Under 0.7 s |
| In a child process, with the same body (chosen) | 8 | Under 0.7 s |

In 3 runs each, `client`, `consensus`, `shipping` and `orchestrator/worker` stalled for at most 0.9 s.

## Remaining dependence on speed

Neither failed in any run.

- The largest-append test took 13 s on 32 cores and 21 to 60 s under this load. Each of its calls has 2 minutes.
- Three tests of `orchestrator/worker` have a real lease or job timeout of 4 s, within which a job must start.

## A segmentation fault under the race detector

In one of three runs of `.ci/run`, the tests of `internal/orchestrator` ended with `SIGSEGV` on the system stack, below `runtime.(*timer).maybeRunChan`.
The goroutine was in the `select` of `scheduleWhileLeader`, inside a `synctest` bubble. That package was the same in all three runs.

It is a fault of Go 1.26.8. `unlockAndRun` gives all timers of a bubble one context of the race detector, although several goroutines can run
expired timers at once. Go 1.27.3 uses one context per processor. Two tests without any code of this project show it:

| Four goroutines in one bubble, with `-race` | Go 1.26.8 | Go 1.27.3 |
| --- | --- | --- |
| Each receives from `time.After(0)` 20,000 times | 6 of 6 runs crash; none with `-cpu 1` | 0 of 6 |
| Each is woken by one channel, and then receives from 20 expired timers | 3 of 6 | 0 of 6 |

Avoiding expired timers in that `select` would leave about 30 other timers with the same risk. So `make test` uses Go 1.27.3 for the
packages with bubbles when it has `-race`. The fault suite, the simulations and all builds keep the toolchain of go.mod.
