# Latency and CPU time at low rates

## Problem

The goals are a p99 of 2 ms at 750 appends/s and 4 ms at 10,000/s. The baseline had 1.9–2.7 and 5.3–9.2 ms. At 750/s its
five nodes used 2.1 cores, or 2.8 ms of CPU per append, which limits how many realms one host can run.

All figures are from an otherwise idle 32-vCPU virtual machine with five nodes on one disk, three runs of 2.5 to 4 s each.
The floor is about 0.6 ms: a gRPC round trip of 0.35, a TCP round trip of 0.11 and a sync of 0.15.

## The tail at 10,000/s

The slowest append of each run took 18–30 ms. All five nodes zero their next 8 MiB WAL file at the same moment, and 40 MB
occupy this disk for that long. A file is now zeroed in synced steps of 128 KiB, unless the writer is about to need it.
The p99 went from 6.2–6.7 to 3.4–3.9 ms, and the maximum to 8–10 ms. The WAL also keeps 16 free files, because one
checkpoint can release more than the former 8.

With the changes of `append-throughput.md` too:

| Rate | p50, ms | p99, ms | Maximum, ms | CPU per append, ms |
| --- | --- | --- | --- | --- |
| 750/s | 1.11–1.19 | 1.66–1.85 | 3.4–4.9 | 2.5–2.7 |
| 10,000/s | 1.86–1.98 | 2.91–3.41 | 4.5–5.9 | 0.38 |

## CPU time: eight attempts, none adopted

A kernel profile, taken on a loaded host, had 40% in context switches. A third of all samples belonged to the Go runtime's
monitor thread, which Go's own profile does not show. It sleeps 20 µs at a time whenever any goroutine runs or is in a
system call. Raft and the state machine each take about 7% of the leader's Go profile. Each variant by itself:

| Variant | CPU per append at 750/s, ms | p99 at 750/s, ms | p99 at 10,000/s, ms |
| --- | --- | --- | --- |
| First series: the baseline, `GOMAXPROCS=8` | 2.73–2.95 | 1.9–2.7 | |
| `GOMAXPROCS=1` | 2.11–2.24 | 2.9–3.6 | |
| 1 ms of timer slack for the monitor thread | 2.22–2.47 | 2.0–2.5 | |
| `entersyscallblock` around fdatasync | 2.85–3.15 | 2.1–2.5 | |
| Second series: with the WAL change | 2.81–3.18 | 1.9–2.9 | 3.4–3.9 |
| Thrifty: two followers get entries every 20 ms, or when a commit is 3 ms late | 1.62–2.18 | 1.8–2.6 | 3.6–4.2 |
| Socket writes inline, without the sender goroutine | 2.41–2.78 | 1.8–2.3 | 3.9–4.6 |
| `O_DIRECT` and `O_DSYNC` for the WAL | 2.67–3.24 | 1.8–2.6 | 3.6–4.2 |
| `GOGC=800` | 2.63–3.11 | 1.6–2.3 | 3.2–4.1 |
| A second entry in flight when the leader's disk is idle | not run; 16% more at 10,000/s | | 3.4–4.0 |

The patches are in `experiments/commit-path`. [A later design](wake-ups.md) removed these wake-ups together.

- Wrong guess: releasing the processor during a sync would let the monitor thread sleep. Presumably waking it again costs as much.
- Thrifty replication is the only large gain, a third. But a commit then needs three particular disks instead of the fastest
  three of five, and site disks stall. Sites have cores to spare at 750/s, so that would trade their latency for a test host's capacity.
- Setting another thread's timer slack needs `CAP_SYS_NICE`.
- An inline write can block under the consensus mutex, and serializes the four sends.

The cost is per commit, not per append. On a saturated host groups grow and it falls by itself: 1.0 ms per append at a p50
of 9 ms, and 0.5 ms at 90 ms.

An idle realm, over 20 s on a loaded host: 0.65% of a core per follower, 1.03% for the leader, and 30 MiB each.
