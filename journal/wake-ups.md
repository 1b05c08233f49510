# Thread wake-ups on the commit path

## Problem

Five nodes used 2.7 ms of CPU time per commit at 750 appends/s, and [eight single variants](append-latency.md) had each
gained little. `perf stat` showed why: the CPU time of a follower was about 45 µs times its context switches. A virtual
machine pays for each wake-up with an interrupt, a timer and cold caches. The Go runtime adds two kinds:

- Making a goroutine runnable wakes a second thread, which finds no work and sleeps again.
- Any ordinary system call in a process that was idle wakes the monitor thread. It then polls until the process is idle
  again, and a blocked fdatasync does not count as idle. One such call per commit is enough, so removing some gains nothing.

A goroutine that the network poller wakes runs on the polling thread. If it makes only raw system calls and readies no
other goroutine, no other thread wakes.

## Changes

1. **Raw socket calls** (`internal/socket`) for peers, links, gRPC and the Go client.
2. **Inline sends.** The goroutine of a step writes small messages after it has released the mutex. TLS has no
   non-blocking write, so the socket below it keeps what the kernel refuses, and the link's goroutine flushes that.
3. **Followers apply every 8 ms**, unless they have a proposal or a read barrier in progress. They defer only while a
   later entry is uncommitted, so no timer is needed. A subscriber or stale read on a busy follower sees events up to
   8 ms and one commit later.
4. **The WAL write goes through io_uring**, as one `RWF_DSYNC` request that any step starts. Records above 64 KiB, file
   switches, a full disk and systems without io_uring use the blocking goroutine.

Three runs of 3 s at 750/s on an idle 32-vCPU machine. The host was contended in the first, which is shown last.
`experiments/commit-path/wake-ups.patch` has every variant.

| Variant | CPU per append, ms | p50, ms | p99, ms |
| --- | --- | --- | --- |
| None | 2.72, 2.83, 3.13 | 1.17, 1.20, 1.30 | 1.65, 1.93, 2.50 |
| Only 1 | 2.67, 2.88, 2.99 | 1.16, 1.27, 1.27 | 1.80, 1.98, 3.28 |
| Only 2 | 2.39, 2.68, 3.16 | 1.08, 1.20, 1.46 | 1.64, 1.94, 4.29 |
| Only 3 | 2.49, 2.79, 3.24 | 1.12, 1.26, 1.51 | 1.87, 1.98, 2.86 |
| Only 4 | 3.04, 3.17, 3.73 | 1.23, 1.31, 2.19 | 1.81, 2.01, 5.38 |
| 1 to 3, as without io_uring | 2.19, 2.52, 3.02 | 1.05, 1.24, 2.05 | 1.66, 2.13, 6.30 |
| **All four** | 1.68, 1.80, 2.09 | 1.06, 1.15, 1.38 | 1.75, 1.94, 3.17 |
| All, but a follower syncs on its reading goroutine | 2.00, 2.27, 2.32 | 1.11, 1.22, 1.26 | 1.70, 1.96, 2.46 |
| All, and applying on the reading goroutine | 1.61, 1.66, 1.62 | 1.02, 1.08, 1.03 | 1.66, 1.94, 2.13 |
| All, and `O_DIRECT` | 1.45, 1.60, 1.85 | 1.04, 1.16, 1.38 | 1.58, 1.77, 3.57 |
| All, and `GOMAXPROCS=1` | 1.28, 1.51, 1.39 | 0.93, 1.11, 1.02 | 1.62, 2.24, 2.06 |
| All, and `GOGC=800` | 1.50, 1.75, 1.96 | 0.97, 1.16, 1.32 | 1.36, 1.68, 2.96 |

Alone, the changes gain at most 12%, and io_uring loses 12%. Together they gain 37%. They do not move the p99.

| At 10,000/s, runs of 2 s | CPU per append, µs | p99, ms |
| --- | --- | --- |
| None | 387–398 | 3.23, 3.55, 4.93 |
| All four | 280–290 | 3.23, 3.68, 4.35 |
| All, and up to three entries in flight, 250 µs apart | 403–415 | 3.50, 3.82, 3.60 |
| All, and `O_DIRECT` | 255–259 | 3.07, 3.33, 3.25 |
| All, and `GOGC=800` | 276–283 | 3.02, 3.17, 3.18 |

## Rejected

- **Syncing on the reading goroutine** wakes the monitor thread, and would need a takeover for slow disks.
- **Applying on the reading goroutine** gains 4–8%, but a state machine that waits for its disk would block a peer's connection.
- **`O_DIRECT`** probably moves part of its gain to kernel threads that the figure omits. Its completion is delivered through
  the submitting thread, which may by then be inside another file's fsync.
- **Submitting without `IOSQE_ASYNC`** took 67–90 µs of process time per direct write in a microbenchmark, against 340–380 µs
  for a hand-off and fdatasync. But the filesystem may block in the submission, and a blocked raw call stops the garbage
  collector and then the heartbeats.
- **One processor at low load** would put compression and index merges in front of commits. Its p99 was no better.
- **Saving the read that returns `EAGAIN`.** The runtime clears the readiness flag before each read, so skipping it can lose an
  edge. As a raw call it takes about 4 µs under tracing.
- **Raw calls under net/http**, whose handlers compute on the reading goroutine while no thread polls the network.

Wrong guess: a write linked to an fdatasync would run on one kernel worker unnoticed. The kernel frees each request on the
submitting thread, which woke once more per commit: a follower had 6.7 context switches per append, against about 4 with one request.

Commit notices, their acknowledgements, commit-only WAL writes and gRPC's window pings were [already absent](group-commit.md).
