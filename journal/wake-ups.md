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

1. **Raw socket calls** (`internal/base/socket`) for peers, links, gRPC and the Go client.
2. **Inline sends.** The goroutine of a step writes small messages after it has released the mutex. TLS has no
   non-blocking write, so the socket below it keeps what the kernel refuses, and the link's goroutine flushes that.
3. **Followers apply every 8 ms**, unless they have a proposal or a read barrier in progress. They defer only while a
   later entry is uncommitted, so no timer is needed. A subscriber or stale read on a busy follower sees events up to
   8 ms and one commit later.
4. **The WAL write goes through io_uring**, as one `RWF_DSYNC` request that any step starts. Records above 64 KiB, file
   switches, a full disk and systems without io_uring use the blocking goroutine. It was [later removed](removed-optimizations.md).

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
- **Up to 32 MiB of headroom for a small, busy heap** (`heap-headroom.patch`), suggested by the `GOGC` row. In alternating runs
  the p99 at 750/s was 1.66–1.91 ms with it and 1.62–1.83 without. At 10,000/s it was 2.96–3.14 against 3.25–3.60, but in
  the first 4 s of a realm, and the patch does nothing above a live heap of 16 MiB.
- **Saving the read that returns `EAGAIN`.** The runtime clears the readiness flag before each read, so skipping it can lose an
  edge. As a raw call it takes about 4 µs under tracing.
- **Raw calls under net/http**, whose handlers compute on the reading goroutine while no thread polls the network.

Wrong guess: a write linked to an fdatasync would run on one kernel worker unnoticed. The kernel frees each request on the
submitting thread, which woke once more per commit: a follower had 6.7 context switches per append, against about 4 with one request.

Commit notices, their acknowledgements, commit-only WAL writes and gRPC's window pings were [already absent](group-commit.md).

## Result

Three alternating runs on another idle machine. The later commit also has unrelated changes of the same day.

| Measurement | Before, 5a41a3a | After |
| --- | --- | --- |
| 750/s: p50; p99, ms | 1.29–1.31; 1.86–1.98 | 1.02–1.12; 1.62–1.83 |
| CPU per append, ms | 2.90–2.96 | 1.61–1.73 |
| 10,000/s: p50; p99, ms | 2.05–2.13; 3.47–3.60 | 1.92–2.02; 3.25–3.60 |
| CPU per append, µs | 383–388 | 281–283 |
| The following rows include `heap-headroom.patch`: | | |
| 750/s with TLS: p99; CPU per append, ms | 1.90–2.13; 2.85–3.22 | 1.78–1.86; 1.79–1.85 |
| With a 10 ms sync | 24.1–24.3; 0.82–0.91 | 23.9–24.2; 0.57–0.63 |
| Through a follower of a site that ships: p99, ms | 2.37–2.56 | 2.22–2.53 |
| Linearizable HTTP read on a follower: p50, ms | 0.89–1.03 | 0.82–0.90 |
| Outage after a kill, ms | 22–29 | 28–30 |
| Idle site leader with two workers and an uplink, % of a core | 1.45–1.99 | 0.95–0.99 |
| Idle site followers | 0.85–1.32 | 0.55–0.73 |

The goals for the p99, 1.4 ms at 750/s and 2 ms at 10,000/s, are missed, and the idle leader has no margin below 1%.

- **Latency.** Five syncs at once take 0.4–0.5 ms on this one disk, and 0.7–1.1 ms at the p99, against 0.12 ms for one alone.
  So the floor of 0.6 ms does not apply here. In a scheduler trace, a follower adds 0.15–0.2 ms around its sync, and the leader
  0.2 ms before its second send. The rest is the reply and the client, where gRPC hands each message to another goroutine.
  At 10,000/s an append first waits for the previous commit, so its p99 is about two slow commits.
- **CPU.** A follower has about 4 context switches and 5 system calls per append, down from 12.6 and 19.5, on a loaded host that
  grouped some appends. Five per commit are inherent: the message, the kernel worker, the write, the flush and the completion.
  The leader takes 40% of the total, with four acknowledgements and the hand-offs of gRPC and the state machine.
- **Idle.** The leader has 100 context switches per second, down from 385. Of its profile, 33% is Go's scheduler, 15% sending
  heartbeats, 9% receiving peers' messages, 8% the monitor thread, 8% the build scheduler, 7% workers' calls and 5% shipping.
  Fewer heartbeats would cost either failover time or tolerance of delays.
