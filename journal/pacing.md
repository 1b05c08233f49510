# Pacing catch-up

Problem: storing a backlog costs about 1 µs of CPU per event on every node, mostly for indexing. Unpaced, it took the
live p99 at headquarters from 8 ms to 326 ms. WAL syncs took about 10 ms and commits about 80 ms, so the delay is mostly
CPU scheduling.

Each node learns its sync and commit latency without catch-up. The rate rises while they stay within 1.5 times that plus
2 ms, and falls when the leader or half the nodes exceed it. Transfers wait in order, and a current origin has an
allowance of its own. That was the first design; [catch-up-at-scale.md](catch-up-at-scale.md) continues on separate machines,
[catch-up-interference.md](catch-up-interference.md) has the second, and [background-scheduler.md](background-scheduler.md) the current one.

## One host

`realmlog bench catchup --sites 40 --nodes 1 --events 400000 --baseline 6s --warmup 2s --steady-state 3s` at commit
6ebaf3c, on a 32-vCPU virtual machine that ran nothing else. The live load alone takes over half of its CPU, so these
figures compare designs and say little about separate machines. Times include about 1.5 s of redialing.

| Design | Million events/s | Headquarters p99 before, ms | During, ms |
| --- | --- | --- | --- |
| No limit (an earlier commit, 500,000 events) | 1.69 to 2.01 | 8 to 19 | 319 to 360 |
| A quarter of the cores kept free | 1.36, 2.57 | 17, 8 | 148, 108 |
| That, on threads with nice 10 | 0.85, 0.97 | 10, 7 | 56, 36 |
| That, on SCHED_IDLE threads | 0.33, 0.37 | 8, 7 | 56, 65 |
| Free cores, SCHED_IDLE and feedback | 0.35, 0.35 | 9, 7 | 36, 36 |
| Free cores and feedback (chosen) | 0.52, 0.58 | 7, 9 | 23, 20 |

No run had an election. The chosen design stays under 50 ms here, but misses twice the baseline (3.1 and 2.2 times).
Live shipping alone, after the catch-up, gives 10 to 13 ms.

Low thread priority was the expected winner and lost to feedback on both figures with SCHED_IDLE. A likely cause, not
verified: a descheduled thread keeps its Go processor and its locks. The patch is in `experiments/thread-priority`.

## Wrong guesses

- The first minimum rate was 8 MiB/s per node. At 30 bytes per event that is 1.4 million events/s for five nodes, so
  the pacer could not yield at all. It now applies to the realm.
- Each node first also reacted to its own latency. The fastest site then finished in 14 s and the slowest in 28 s.
  Nodes that catch up together now follow one signal. That change was not measured by itself.
