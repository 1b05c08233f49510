# Replays with TLS and real data, and a consumer that follows a catch-up

Python and the append p99 beside 20 replays had no figures with TLS. Filtered replays and a following consumer had none on real data.
That consumer had also missed its target once, without a profile: it ended after 78.8 s, 16.1 s behind the catch-up. In the other two runs it was 2.8 and 1.9 s behind.

## Method

`experiments/replay-one-machine/measure.sh`, on six cores of **one machine whose other cores were busy**: the load was 77 to 123 on 32 cores, and the disk was shared.
Three nodes with `GOMAXPROCS=2` shared three cores, the readers had two, and 400 appends/s had one. Four one-node sites shipped 100,000 events each.
The real data is the three public data sets, with `--spread`. The three cases alternated, three times. Go readers verified their digests, and Python the cursors.

A p99 covers 3 s, or 1,200 appends, and the idle one fell from 35 to 6 ms during the series. **So the figures compare the cases roughly, and prove no target.**

## Results

| One value per run | Uniform | Uniform, TLS | Real data |
| --- | --- | --- | --- |
| Catch-up, s | 5.0, 2.4, 3.4 | 2.6, 3.0, 3.5 | 8.9, 4.0, 8.4, while profiled |
| The consumer ends later by, ms | 12, 11, 7 | 38, 4, 26 | 28, 11, 14 |
| Python with zstd, million/s | 0.28, 0.31, 0.14 | 0.29, 0.32, 0.28 | 0.20, 0.27, 0.27 |
| Its CPU time per event, ns | 693, 607, 604 | 706, 582, 668 | 807, 697, 706 |
| Idle append p99, ms | 28.3, 9.9, 8.3 | 14.5, 9.0, 10.1 | 34.8, 11.9, 5.7 |
| Beside 20 full replays, times that | 0.8, 1.1, 1.5 | 1.6, 1.6, 2.0 | 1.2, 1.1, 1.2 |
| Beside 20 that match 6% | 1.5, 2.1, 2.5 | 2.3, 1.7, 2.4 | 2.2, 1.8, 2.7 |

- **TLS has no visible cost for Python.** All rates miss 2 million/s by far. Python used a fifth of a core at most, so it waited for the node,
  which has one scheduler slot here. That phase has no profile.
- **Beside full replays, the ratio was higher with TLS** in each round.
- **Filtered replays missed the ratio of 2 in two of three runs of every case**, so real data is not the cause. They have no profile here;
  [replay-interference.md](replay-interference.md) has a trace and designs.

## Where the following consumer waits

The runs on real data had `profile.patch`, which samples the consumer's stacks every 20 ms and enables the nodes' profiler.

| From the heal until all sites are replayable | Runs |
| --- | --- |
| Samples in ordinary pages, which the consumer reads near the head, % | 89, 86, 90 |
| Waiting for a group of blocks | 5, 6, 7 |
| Waiting for its own decoding and verification | 5, 6, 3 |
| Waiting for a plan | 1, 2, 0 |
| Mean background limit of the nodes, of one core | 0.47, 0.64, 0.33 |
| The class `replay`, % of their background time | 1.4, 1.8, 1.5 |

The consumer's process used 0.11 cores over its lifetime: 14% for building pages from blocks, and 26% for the sampler. Of the nodes' 23.5 CPU seconds, receiving transfers took 26%,
including 15% for unpacking. Indexing took 9%, and the handler of all subscriptions 4%.

**Here the consumer waits for the catch-up**, which the scheduler's feedback limits. It was also under 0.1 s behind in two trials with 1.6 and 4 million uniform events, which took 29 and 56 s.

**The lag of 16 s was not reproduced, and its cause is unknown.** These catch-ups delivered under 0.2 million events/s, and that one 3.2 million. That catch-up took 62.7 s, so no
consumer could have met 45 s. A guess: while the feedback limits saturated nodes, `replay` has a weight of 4 against 40 for the three classes of a catch-up, and its fetches queue.
The sampler at full size would show that as waits for groups.

## Designs tried for that consumer

| Design | Result, from [bulk-replay.md](bulk-replay.md#what-failed) |
| --- | --- |
| A node reads each origin's history from the holder's index | Unfinished after 335 s |
| **Chosen:** cached lineages, fetched in parallel; together with other fixes | 44 s, with the consumer 0.2 s behind |

Both predate the miss. Weights instead of priorities, and 512 MiB of cached backlog, were [chosen for this consumer](background-scheduler.md) but not measured alone. A higher weight for `replay` has not been tried.

## What failed

The two trials were too slow to repeat nine times. Two series then used the same ports by mistake, and their results were discarded.
