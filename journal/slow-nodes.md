# Slow nodes and stalls during a catch-up

Problem: with one of five nodes running a quarter of the time, a catch-up took 64.1 s instead of 28.3 s. Without faults it took 38 to 63 s.

Method: five 8-core virtual machines, TLS, and 40 one-node sites × 2.5 million events on four more. Each node logged its allowed share,
CPU time and steal time per second. The runs of one table alternated on the same machines.

## What waited

- **The controller, after any stall.** The heal itself delays commits for a moment: 40 handshakes, new mirrors, and the log of headquarters
  packed for each site. In all three first runs that lowered the share to 0.13 to 0.25 within 2 s. At 4% per step, it was above 0.9 again only after 9 to 12 s without kills.
  Half of a 22.7 s run moved a quarter of the events; at the full share, 8 million arrived per second.
- **The slow node's return.** It was avoided for 30 s. It then had the fewest backlogs, so it became a primary. Sync lag is measured against the
  highest copy, which is the primary's, so a slow primary is never detected. These runs end too early to show that; a test of the planner does.
- **Not its detection.** That takes 5 to 10 s, but the other nodes keep what they have received, and stay as busy meanwhile.

## Options

| | Seconds | Live p99 at headquarters before → during, ms |
| --- | --- | --- |
| Before | 19.3, 24.9 | 5.9 → 11.2, 6.3 → 12.4 |
| The share returns quickly to its mean of the last 3 s (chosen) | 18.8, 16.8 | 6.9 → 13.9, 8.3 → 11.5 |
| That, and a slow node, which is avoided for up to 5 minutes while backlogs arrive (chosen) | 27.6, 20.4 | 6.4 → 11.9, 12.4 → 16.6 |
| That, and the leader takes its share of the slow node's copies (`experiments/pacing`) | 26.6, 22.4 | 22.8 → 58.1, 14.6 → 45.6 |

Two runs each do not separate the first two rows from the drift of the baseline, which sets the allowed latency. The controller's model does:
a stall of 0.2 s costs 0.3 instead of 1.7 s of work, and one of 0.5 s costs 2.8 instead of 4.9 s. The price is a higher p99 ratio where
the capacity is low: 1.80 instead of 1.68 at a share of 0.3, and 2.12 instead of 2.01 at the minimum. From a share of 0.5 it rises by at most 0.03.

Three nodes instead of four cost a third. The leader's copies should have reduced that to about a fifth. They tripled the p99 instead, so the
controller took the gain back.

The first version gave a new leader a mean share of 1, so it discarded the share that it had inherited. An existing test noticed.

## Reed-Solomon coding

It is still not built, so this is an estimate. In a profile of the four storing nodes, receiving from links takes 39% of the CPU time, indexing 20%, and copying between
peers 26%. Coding reduces only the last, by a third: a primary sends four thirds of its bytes instead of twice. But 3 + 2 puts a shard of every block on all five nodes.
That includes the leader, which lost above, and the slow node, without which it must fall back to copies. Each read would also need three nodes.

## Two nodes killed

That took 36.1 s against 22.7 s, with a p99 of 67 ms. Even at the minimum share the p99 was 25 to 40 ms. The guess was that the leader's apply waits for
the locks of its mirrors. A trace of 3 s refuted it: all goroutines together waited 0.24 s for mutexes. Each commit needs all three remaining machines,
which lost 0.8, 0.8 and 2.4 cores to their hosts. An independent probe on them, one timer and one sync, had a p99 of 12, 7 and 11 ms.

## Full size

A set of full-size runs of the quick recovery and the longer avoidance cost about 105 core-hours. Its results were lost with the machine that held them,
and it has not been repeated. The figures in [release-figures](release-figures.md#catch-up) therefore predate both changes.

## CPU time of the storing nodes

One profile of 6 s on the four followers, on one shared host: six one-node sites × 4 million events, two cores per node, no TLS.

| Work | Share of 20.8 CPU seconds |
| --- | --- |
| Verifying received blocks: decoding; SHA-256 | 19%; 16% |
| Indexing; of that, the second decoding | 18%; 6% |
| Writing blocks | 8% |
| Serving transfers | 7% |
| `memmove`, within all rows | 5% |

Nothing was changed. Removing the second decoding and every copy would save about a tenth at most, and the runs on five nodes range from 38 to 63 s.
