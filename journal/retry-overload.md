# Retries after a stall

## Problem

200 Go clients sent 35,000 appends/s with a timeout of 500 ms, and repeated each failed call after 20 ms. All fsyncs took 600 ms for 3 s.
Thousands of acknowledged appends in each second after the stall, on a shared host, one run each:

| | Second 1 to 10 | Backlog at the end |
| --- | --- | --- |
| eaad2ed | 27, 41, 64, 26, 8, 8, 7, 10, 21, 14 | 226,000 |
| With the changes below and [without polling](many-clients.md); a busy shared disk | 0, 0, 10, 17, 141, 190, 35, 35, 35, 35 | 850 |
| The same on a tmpfs | 98, 78, 35, 32, 41, 32, 36, 37, 34, 37 | 800 |
| Again | 0, 96, 83, 131, 38, 35, 35, 35, 34, 36 | 1,200 |

At 20,000/s, eaad2ed recovered on this host. A canceled call stayed in the client's queue and was sent anyway, and each client could
have 1 MiB in transit. So the nodes worked on requests that nobody waited for, and each retry added one. Late answers also made every client survey all nodes.

## Design

- **A congestion window in the client**, per destination realm. A timeout or a refusal halves it. Credits from the node were not built: they
  need a protocol, an estimate of each client's demand, and do nothing for an older node or a slow link. A timeout is also the one signal that only the client has.
- **Expired calls are dropped in the client**, where that is free and gives a refusal instead of an unknown outcome.
- **The node holds proposals back** once its oldest batch is overdue. Otherwise it passes 16 MiB to Raft at once, where nothing can be dropped or overtaken.
- **Three priorities** in admission. Heartbeats have their own gRPC stream, so they do not wait behind their worker's output.

These four were measured only together.

## Under a lasting overload

`bench overload --tls --sync-delay 8ms` with a stall of 2 to 3 s and then 7 to 8 s at three times the capacity; 300 clients and 100,000 callers in one process.
Thousands of useful appends per second and their share of the capacity, three runs on a 32-core virtual machine. Each row adds to the previous one.

| Order of a backlog | 4-core nodes, generator on 12 cores | 1-core nodes, generator on 27 |
| --- | --- | --- |
| Oldest first; refuse a call after half of its timeout | 53, 66, 77 (26–30%) | |
| Send such late calls last instead; the generator collects garbage less often | 67, 77, 118 (34–81%) | 61, 63, 77 (72–115%) |
| Newest first while calls become late | 100, 109, 133 (46–57%) | 72, 89, 90 (73–96%) |

Over 60 s without a stall, one run each, the last row gave 66% with 4-core nodes and 80% with 1-core nodes, and no election.
The 81% and the 115% are from runs whose capacity was measured at about half of its usual value.

Wrong guess: that failing early helps. An application that never gives up then retries twice as often.

With 4-core nodes the 80% are **missed**. The generator is the bottleneck: it used about 10 of its 12 cores, and the nodes 9 of their 20. A failed call costs it about as much as a successful
one, in timers, contexts, wake-ups and stack scans; the client's check for canceled calls is a tenth of that. Only 5–8% of the failed calls had been sent, so the nodes wasted at most a tenth of their work.

The term rose by one in every run with a stall on 4-core nodes, and in about a third of those on 1-core nodes. **Wrong guess:** a needless transfer at the end of the stall.
At each of three logged transfers, the leader's write was 1.4–2.1 s old, and a follower that was ahead reported 9–215 ms. The saturated generator had set the nodes' delays one after another,
so the disks did not stall together. It now sets them before the load starts, and clears them concurrently. Three runs on 4-core nodes then had no election, and first reached 80% after 0.5, 0.5 and 1.0 s.
Useful work over 7 s stayed at 45, 56 and 63%, with the generator's 12 cores saturated, so the transfer was not the cause of that miss.

The overload test on real processes no longer got its 1,000 refusals from Go clients, so it now sends unary calls. At first it did not get them from those either. Probably the admission limit was removed whenever
the queue had been empty for 200 ms, which with a very slow disk happens after every group. That time now follows the last latency.

## With an enforced limit

60 s without a stall, with TLS, the uniform payload and a cgroup of 2 GiB per node. The one run had no election and lost no lease.

| Cores per node; of the generator | Capacity, thousand/s | Useful share | Busy cores of the nodes; of the generator | Drain, s |
| --- | --- | --- | --- | --- |
| 4; 12 | 218 | 73% | 11.0; 11.3 | 1.4 |

Only 4% of the 118,000 failed calls per second had been sent. The generator's profile is flat: 19% in `Client.Append`, 10% in the check for canceled calls,
10% in the scheduler, 7% in gRPC's writer and 6% in `context.WithTimeout`. A less frequent check would delay every cancellation, and was not tried.
The drain of 98,000 appends in 1.4 s is a third of the capacity, so it **misses** that target too.

## Two rejected changes

Both were meant to save CPU time in the generator. The first reopens a full window only once half of it is free, so that messages are larger.
The second extends the interval of the check for canceled calls by the waiting calls of the whole process, instead of one client's. Useful share with `site-node.sh` and no cgroup, one value per run:

| Client, and nodes with the [table of limits](node-budget.md#one-table) | 10 s | 30 s | 60 s |
| --- | --- | --- | --- |
| **Neither change** | 53%, 30% (contended host) | | 58% of 166,000/s (contended, first) |
| The first | 24% (first), 44% | | |
| Both | 45%, 45% (contended) | 38% of 195,000/s (first) | |
| For comparison, client and nodes of 0185389 | | 61% of 225,000/s | |

Neither showed a gain, so both were reverted. The runs are weak evidence: one marked "first" was the first on a new virtual machine, where first touches of memory are probably slower.
**Open:** whether the smaller limits of a 2 GiB node cost any of the difference to 0185389. In the last run the generator used 10.4 of its 12 cores, and the nodes 8.4 of their 20.
