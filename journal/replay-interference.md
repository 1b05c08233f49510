# Appends beside 20 replays

The append p99 beside 20 full replays was 2.2 and 2.4 times its usual value, against a target of 2. [bulk-replay.md](bulk-replay.md) has those two runs.

## Method

Three 4-core nodes with 6 million uniform events, one 8-core machine with the 20 readers, and one more with 400 appends/s, all 2 to 3 ms apart
through user-space tunnels. That is smaller than the five 8-core nodes of the miss. `experiments/replay-interference` has the load generator, and a build that
changes its design at run time. Phases of 7 or 8 s ran in random order, with an idle one after every two.

A ratio divides a phase's p99 by the mean of the idle phases around it. **Those varied from 9 to 26 ms**, so small differences mean nothing.

One machine decodes only 8 million events/s. *Saturating* readers therefore fetch groups without decoding or verifying them.
The others check the order of all events, but rarely reached the end and its digest. For unfiltered phases, a byte cost 1.2 ns instead of 3, which gives three slots the shares of six.

## Where slow appends wait

The three nodes wrote execution traces with a log event per Raft message, which `attribute.py` joins. Mean ms of the slowest 2% of the appends:

| Readers | In the leader, total | Until the entry is sent | To the follower | In the follower | To the leader | Until the answer |
| --- | --- | --- | --- | --- | --- | --- |
| None, three traces | 11.3 | 4.5 | 1.5 | 1.6 | 2.6 | 1.0 |
| Saturating, three traces | 19.7 | 7.4 | 2.9 | 2.6 | 5.3 | 1.5 |
| None, one trace on other machines | 10.5 | 3.8 | 1.7 | 0.9 | 2.9 | 1.2 |
| Full, likewise | 10.2 | 3.7 | 1.6 | 1.4 | 2.3 | 1.2 |
| Saturating, likewise | 9.6 | 2.8 | 1.3 | 1.0 | 2.4 | 2.1 |
| Matching 0.6%, likewise | 16.3 | 7.5 | 1.7 | 4.1 | 2.1 | 0.8 |

The clocks are aligned by the fastest message, so "to the leader" includes the least round trip.

- **Unfiltered replays delay the network.** Half of the added 8.4 ms is on the wire, most of it in the direction of the blocks. Another third is
  before the entry is sent, which probably waits for the previous round trip. No node used more than 0.9 cores.
- **Filtered replays delay the follower itself**, and the feedback then lowers their share.
- **The scheduler hardly limits stored blocks.** By calculation, its minimum share of 8 cores allows 200 MB/s, and commits beside up to 300 MB/s enter its baseline.
  These links carry no more, which would explain why `minimum-share` gained nothing.
- **The leader served 22 to 138 MB/s** to saturating readers, although no follower was faulty. A fetch that waited in a queue was late, and so was repeated on the leader.
  A lower share makes those queues longer.
- **A client's own replays delay its appends far more.** Appends from the process that decoded the 20 replays had a p99 of 190 to 840 ms, while those
  from the other machine had 10 to 39. The run with 2.4 had one replay in its appending process.

## Designs in the scheduler

Median and range of the ratio, and the count of phases:

| Design | Saturating | Their million events/s | Full | Matching 6% |
| --- | --- | --- | --- | --- |
| As built | 1.7 (0.9–2.6), 10 | 11.9 | 1.2 (0.9–2.2), 10 | 1.2 (1.2–2.7), 3 |
| A replay's byte costs 2 ns in every slot (`byte_ns=5.7`) | 1.3 (1.2–1.5), 3 | 10.5 | 1.2 (0.9–1.9), 3 | |
| That, and the leader divides its cost of replays by the share (`leader_exponent=1`) | 1.5 (1.0–2.4), 10 | 10.9 | 1.4 (1.0–1.7), 7 | |
| Only that division | | | | 1.2 (1.1–1.3), 3 |
| No bursts: one slot, a bucket of 0.5 ms, and groups of 128 KiB | 1.3 (1.2–3.0), 3 | 10.8 | | |

**None is used.** All medians lie within the range of the first row, and two of ten saturating phases exceeded 2 with the third row as with the first.
The higher cost would also limit every node to 500 MB/s, whatever its link.

## Designs in the client

Three 2-core nodes and saturating readers, in six alternating phases of 6 s each. The appends came from another process on the readers' machine, so their p99 includes its queue.

| Design | The leader serves, MB/s | Append p99, ms | Million events/s |
| --- | --- | --- | --- |
| As built | 3, 1, 29, 11, 46, 14 | 75 (46–84) | 12.2 (11.0–13.9) |
| **Chosen:** no repetition on the leader while a follower still answers earlier calls (`queued=1`) | 0 in all | 48 (31–70) | 12.4 (10.0–14.2) |
| Groups of 128 KiB | 0, and once 1 | 45 (37–69) | 11.0 (9.6–12.1) |

Smaller groups cost the followers more CPU time and a tenth of the rate. The chosen rule delays the move to the leader by up to 600 ms if all followers fall silent.
It has not run with idle phases or on five 8-core nodes, so **the target is not shown to be met there**.

Two models in virtual time, with queues at the nodes or on the client's link, moved under 3% of the calls to the leader. With random stalls of
a connection, as after a lost packet, up to 15% moved, and up to 4% with the chosen rule. We did not confirm that the tunnels lose packets.

## Arrow

Batches were built and compressed outside the scheduler. Five nodes with 4 pinned cores each on one machine, 20 `curl` readers with zstd on the followers, three alternating runs:

| Encoding | p99 alone; beside them, ms | Ratio | MB/s |
| --- | --- | --- | --- |
| Outside the scheduler | 1.8, 1.9, 2.2; 4.9, 4.4, 4.7 | 2.8, 2.3, 2.2 | 370, 370, 394 |
| **Chosen:** as background work | 1.6, 2.0, 1.8; 2.5, 2.4, 2.7 | 1.6, 1.2, 1.5 | 318, 322, 313 |

gzip still compresses outside it, on one goroutine per response, because it writes to the client as it goes.
