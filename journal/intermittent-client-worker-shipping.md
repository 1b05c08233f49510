# Stalls in the tests of the client, the worker and shipping

The race-instrumented test process was stopped with `SIGSTOP` up to five times per run, for 1 to 6 s, on a host at a load average of 30 to 150.
For shipping it was also stopped for 6.6 to 8 s, which exceeds the timeout of a link. In each of these failures the product had applied one of its timeouts, so the test was wrong.

| Tests | Cause | Change | Failed runs before | After |
| --- | --- | --- | --- | --- |
| Slow append | After 3 s of silence the client moves to a follower, and the retry timeout was 1 s | Each measured stall allows one more upload | 3 of 14 | 0 of 12 |
| Stopped worker, two tests | The shutdown's 3 s passed before the run was reported | Tests shut down with a timeout of a minute | 3 of 7 | 0 of 11 |
| Lapsed lease | The job had not started within its lease of 4 s | Leases and job timeouts of 12 s | 1 of 7 | 0 of 11 |
| Forwarding, four tests | The link ended | Retries after a link failure, as in a client | 3 of 6 | 0 of 12 |

`TestRunWhoseFilesAreLostDoesNotSucceed` failed once in 24 runs of its package, without a stall. Its job deletes the worker's directory with `rm -r`, which exited with status 1.
The worker was still deleting the previous run's files there. With 300 more directories in that run, 13 of 60 runs failed, and none with `rm -rf`.

Reading found more, which no run showed. Client tests that count attempts could move to another node, and now know only the leader.
Two tests of `grpcapi` took a progress report for an answer, and now run in virtual time, as do two with timeouts of 5 and 10 s.

## Virtual time for shipping

With `bufconn` sockets, 15 of the 17 tests of in-process realms passed in a `synctest` bubble. One exceeded the trial's 25 s of real time, and one never ended:
`senderDriver` holds its mutex while the background scheduler waits, and a goroutine that waits for a mutex keeps virtual time from advancing.
Whether that happens depends on the order of goroutines, so the change would have replaced a rare failure with a rare hang. It was dropped.

## Repetitions without a failure

Member IDs, hedging and `rapid` are not seeded, so they were repeated, without the race detector.

| Tests | Passes of top-level tests |
| --- | --- |
| `consumergroup`; its simulation and large fleet | 4,495; 52 |
| `directory` | 447 |
| Hedging | 3,765 |
| `kafkaapi`; `shipping/plan` | 646; 982 |
| Properties of Kafka groups; watermarks; health reports | 190,000; 200,000; 50,000 cases |

## Remaining dependence on speed

A stall of about 9 s between the scheduling and the start of a job still fails the worker tests with a short lease.
The client rightly ends its calls after 8 s of silence, which tests that count attempts do not allow for.
