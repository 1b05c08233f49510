# One millisecond of CPU time per append

## Problem

At 750 appends/s, five nodes on a fast disk spend 2.4 ms of CPU time per append. The target is 1 ms, with no check removed.
The cost is per commit: five syncs, four round trips and the [thread wake-ups](wake-ups.md) around them. A C program that does only that takes 0.6 ms.
At this rate each append has its own commit. With a sync of 10 ms, as at many sites, commits are shared by themselves and an append costs 0.6 ms.

## Options

| Design | CPU per append | Why not |
| --- | --- | --- |
| Fewer wake-ups: io_uring and raw calls, [measured before](release-regressions.md) | 1.9 to 2.1 ms | Misses the target, and a blocked raw call stops the heartbeats |
| Two followers get their entries late, [measured before](append-latency.md) | A third less | Misses the target, and a commit then needs three particular disks |
| A least time between two entries | Below | It delays appends |

`bench append --rate 750 --duration 3s --commit-interval D`, in three rounds on an idle 32-core machine, alternating with the release:

| | CPU per append, ms | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Release, 95c02e4 | 2.79, 2.49, 2.35 | 1.37, 1.25, 1.13 | 3.0, 2.1, 2.1 |
| **No interval, the default** | 2.48, 2.42, 2.42 | 1.20, 1.18, 1.18 | 2.1, 2.0, 1.8 |
| 3 ms | 1.15, 1.21, 1.18 | 3.7, 3.1, 3.6 | 5.5, 5.6, 5.4 |
| 5 ms | 0.90, 0.92, 0.90 | 4.2, 4.2, 4.2 | 6.9, 7.0, 7.0 |
| 8 ms | 0.77, 0.79, 0.77 | 5.6, 5.6, 5.5 | 10.5, 10.1, 10.4 |

## Decision

5 ms reaches the target, and saves each node 0.23 cores. But it multiplies the latency by 3.5, and limits a client that appends one event after another to 200 per second.
A site's node has four cores, so the default stays without an interval and **misses** the target. `commit_interval` is for hosts on which cores are scarce.

## 205 nodes on one host

Wrong guess: that the interval decides whether 40 sites of five nodes fit on 32 cores at 30,000 appends/s. That host is saturated either way, and its commits already last far longer than any interval.
`bench catchup --sites 40 --events 20000 --streams 5000 --baseline 6s --steady-state 4s`, in the same rounds and without an interval:

| | Elections | Worst site's p99 before; during, ms | Catch-up, s |
| --- | --- | --- | --- |
| Release | 0, 0, 0 | 131, 96, 57; 428, 185, 174 | 11.5, 6.7, 8.9 |
| This code | 0, 0, 0 | 67, 63, 59; 295, 272, 191 | 8.7, 8.6, 8.9 |

So neither has an election in these short runs, and neither holds the gate. Three runs with 8 ms on a contended host had a p99 of 70 to 400 ms before the heal. The rate of one client was not worked on.
