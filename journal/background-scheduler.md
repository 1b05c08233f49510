# One scheduler for background work

Problem: catch-up had about ten regulators: a realm's byte rate, its division by transfer counts, turns, a factor for senders, an
allowance for live tails, a count of cores, apply lag, one indexing goroutine with a lag bound, and probes with 24 constants.
A paused node's copy from its peers and all replays had none. [catch-up-interference.md](catch-up-interference.md) describes that design.

## Design

The unit is time, not bytes: 30 bytes cost 1,000 ns to verify, 170 ns to copy and 50 ns to serve, and a filtered replay decodes
15 kB for one event. `background.Scheduler` has slots for three quarters of the cores, a token bucket of time, and weighted fair
queueing between classes. One number, the share of the slots, follows the leader's commit latency.

- **Weights, not strict priorities.** A consumer must follow a catch-up, and its client repeats a fetch after 250 ms.
- **Copies and indexing outweigh receiving**, so a busy node completes what it has before it takes more.
- **Sealed blocks are background work, and fragments are live.** That replaces the allowance, and also covers a backlog of few large events.
- **Storage nodes ignore the feedback.** No commit waits for them.

Index flushes and merges (8% of the CPU time), the serving side of a peer's copy, and the fetch of a realm's own log are not scheduled.
The first two follow scheduled work. The last is Raft's recovery, which must outrun the appends.

## Comparison

All runs used 8-core virtual machines and TLS: five for headquarters, with placed mirrors, and 40 one-node sites × 2 million events on five or six more.
Each cell is one run. Compare only within a column. Times include 1.5 s of redialing.

| Seconds; p99 at headquarters during ÷ before | Set A | Set D |
| --- | --- | --- |
| The previous pacer | 16.5; 1.88 | 18.9; 6.9 |
| A fixed rate (`experiments/pacing`): 150 MiB/s on A, 200 on D | 15.9; 1.32 | 16.6; 10.1 |
| The scheduler at a fixed share of 1 | 18.6; 2.13 | 15.8; 4.1 |
| The scheduler with feedback (chosen) | 16.4; 1.51 | 17.2; 1.62 |

A fixed rate just below the capacity was best of all, and a third more was worst. Nobody knows that rate in advance. Only the chosen
design stayed within 2 in both sets, and in all six further runs on sets B and C.

Set D overstates the difference. In its three bad runs two followers fell behind, were both replaced as slow, and the leader had to store
backlogs. A second slow node now needs three times the lag, and the losers were not run again with that rule.

## Where the CPU time went

| Share of a storage node's profile | Before | With the three changes below |
| --- | --- | --- |
| Decoding and hashing | 26% | 29% |
| Indexing, with flushes and merges | 26% | 34% |
| `pwrite` | 20% | 4% |
| Serving peers | 5% | 6% |
| Opening files | 4% | 4% |

`pwrite` took 7 ns per byte, against 0.85 ns into pages that were recently in use. A virtual machine's host must first supply each new page.

| Each change by itself, set C | Seconds | CPU seconds | p99 ratio |
| --- | --- | --- | --- |
| None; first and last run | 18.2, 19.0 | 304, 308 | 1.81, 1.79 |
| Drop a backlog from the page cache 4 MiB behind its end | 14.8 | 253 | 1.67 |
| Grant half of a LAN window at once, instead of an eighth | 17.8 | 287 | 1.63 |
| Do not wait for writeback | 16.7 | 287 | 1.53 |

About 20 CPU seconds of each difference are the leader's, whose machine was busier in the two reference runs even before the heal.
The product has milder forms of the first and last, which were not measured alone. It keeps 512 MiB per node cached, so that a consumer
behind the watermark needs no disk read. It waits for the previous unit of writeback instead of its own, so the WAL still queues behind one unit.

**Packing halved the rate:** 33.3 s and 417 CPU seconds against 17.2 s and 283 on set D, to save 1% of the bytes of these uniform events.
It was meant to stop above 12.5 MB/s, but each of 40 transfers gets only 4.

## Twenty replays on 2-core nodes

The nodes were pinned to two cores, and the readers ran on five other machines.

| Append p99, ms | No replay | Full | One event in 150 |
| --- | --- | --- | --- |
| First version; 10 million events | 7.2 | 10.9 | 28.5 |
| Bounded steps; 4 million events, other machines | 11.0 | 13.3 | 14.4 |

A filtered step could decode thousands of blocks, on both cores, and lost its slot after 100 ms. A group now ends after about 96 blocks, a
filtered page of history after 500 events, and a read leaves one core free. The twenty readers then had at least 13 million events/s in full.

## Full size, and what remains

[release-figures](release-figures.md#catch-up) has the runs, at 85e3fdf. Those on its "busier set" are of ab39b5e with extra logging.

- **The feedback costs up to half of the rate on five nodes.** In the runs of 58 and 63 s the share stayed near 0.55, at ratios of 1.64 and 1.84. In another, the rate was low
  for 25 s although the client's p99 had hardly risen: the leader does not see the client's round trip, so its ratio is higher than the gate's.
  Being connected alone adds 26% to the p99, which the baseline from before the heal lacks. Next: feedback on the latency that clients report.
- **A slow node** was replaced after 9 s, and given backlogs again 30 s later although it was still slow. With it, each commit needs two of the three busy
  followers, which probably also lowers the share. Three nodes instead of four cost a third by themselves, so the target of 25% needs the leader or erasure coding.
- **With two of five nodes gone**, the leader stores everything. In a smaller run, the client's p99 was 33 to 120 ms at shares from 0.3 to 1.
  A queue in the leader's tunnel is the guess. Lowering the limit without a baseline from 30 to 20 ms gave 77 ms at full size.
- **Indexing decodes each block again**, which is 14% of the CPU time. Passing it the verified block was not built.
- **The p99 of 93 ms after 199 sites had caught up** is unexplained. The benchmark then starts 199 subscriptions on the leader.

## Wrong guesses

- **A slow start** from a quarter took 5 s to reach the full share, and tripled the time of a short replay in an idle realm. Work now starts at 1, and the
  first decrease starts from what is used. Commits enter the baseline three steps late, or that start would raise it.
- **A minimum of a sixteenth.** On one host with unrelated stalls, a catch-up took 60 s, against 12 s at a calmer time, and the p99 still rose 2.6 times.
  It is now an eighth. Feedback cannot tell whose stall it sees, so such a host remains slow.
- **A baseline that follows by itself** at the minimum share. In the model the share stayed just above the minimum, with a half-learned baseline.
  So one probe remains: two seconds at the minimum.
- **Passing the baseline to a new leader.** With two of five nodes gone, each commit waits for the slowest of three, and no share restores the old latency.
- **No correction of a baseline that is too high.** In the model, a probe during a stall of 3 s let the p99 stay at 60 ms instead of under 21. Such a probe is now repeated, and the
  baseline is the median of seven windows. The p99 of a probe's 340 commits gave thresholds of 16 to 19 ms, so the baseline is now a p98.
- **Charging a step at its end** counted a long step twice, because the bucket had overflowed meanwhile. Running steps now drain it continuously.

## The resulting rules

- **Priority.** Waiting classes get time in proportion to their weights. The origins on one node take turns.
- **Limit.** Background work uses at most three quarters of a node's cores. Waits for the disk count, and 3 ns per byte on the network.
- **Feedback.** The leader lowers the limit of all voters while over 2% of its commits take 1.65 times their usual p98, or 1.35 times
  and 20 ms. A new leader uses 20 ms. It measures the usual p98 again at an eighth of the limit, and after 10 s if it has none or that measurement raised it.
  Storage nodes keep the full limit, and so do followers until the realm has format version 2.
- **Disk.** A voter writes back 256 KiB of its mirrors at a time, so a disk that takes 5 ms for that limits it to 50 MB/s. A storage node writes 4 MiB.
  It keeps only the last 512 MiB of a fast backlog in the page cache.
