# Catch-up on separate machines

Problem: the [baseline](baseline.md) needed 117.7 s for 40 × 5 million events, and the live p99 at headquarters rose
from 10 to 46 ms. The current figures are in [performance.md](../docs/performance.md).

All runs used 8-core virtual machines on shared hosts, connected through user-space tunnels. Headquarters ran on one of
two sets of five machines. Set A lost up to 2.7 cores per machine to steal time, set B under 0.7. **Compare figures only
within a set.** Each figure below is from one run.

## Roofline

Every node of headquarters must receive and write 6.0 GB. A plain TCP sender between all five machines of set A, with a
one-byte ping beside it, gave:

| MB/s into each machine | 0 | 50 | 100 | Unlimited: 166–272 |
| --- | --- | --- | --- | --- |
| Ping p99, ms | 4–10 | 6–14 | 10–26 | 32–395 |

`dd` with fdatasync wrote 187–244 MB/s on set A and 345–465 MB/s on set B. So the network alone doubles the tail latency
at about half of its capacity, and the latency gate binds before the bandwidth does.

## Bottlenecks, in the order found

**1. The pacer throttled for a latency that it had never measured.** On set A, 40 × 1.5 million events took 85 s, with
the rate near its minimum. A follower proposes nothing until the catch-up gives it watermarks, so its baseline for the
commit latency was near zero and it reported congestion in 38 of its first 50 samples. Now only the leader's commit latency
counts. Followers copy its baseline, so a new leader has one.

**2. Fixed costs.** At only 22 MB/s of disk writes, a machine used 2 to 3.7 cores and 450–520 disk flushes per second, of
which the live appends need 200. Each of 40 mirrors was synced every 200 ms, and each sync decodes and hashes a block on
several nodes: syncs and the checks of their watermarks were 30% of the profile, as much as storing the events. Pacing also
shrank the credit windows, and every 15 KB block was one file write and one packet to each peer.

| Change | Evidence |
| --- | --- |
| A backlog is synced every 2 s, one mirror per round | 240–270 flushes per second; syncs fell from 20% to 3% of the profile |
| Blocks are stored and relayed in groups of 112 KiB, and a pause does not shrink the window | Not measured alone |
| A multiplexed frame is one write instead of two | Not measured alone |
| Reports between nodes every 22 ms instead of 6 ms, at 40 mirrors | Gain not measured alone. It probably caused the rise of the freshness p99 from 160 to 210 ms |
| A relaying sender takes its buffer from a pool | It made 734 MB of 3,152 MB of all allocations |

Fix 1 and the first four rows together: 85 s became 29 s on set A. A machine wrote 100 MB/s with 3.2 to 5.2 cores.

**3. Unequal shares.** The sites then finished between 14 and 29 s, because each node had its own rate. The leader now
sets one rate, which the nodes divide by their counts of transfers. That left 34 to 54 s at full size on set B: a turn at the
rate limiter was one read, and reads differ in size. With whole turns of 256 KiB the sites finished between 68 and 70 s.

**4. Both ends of a catch-up.** The spike of 40 links opening entered the baseline and loosened the threshold. The last
512 KiB of each backlog used the allowance for current origins, all at once: the p99 of the last second was 55 ms with 100
sites and 130 ms with 199. Baseline samples are now clamped, and a backlog empties the allowance.

| Congestion threshold, set B, full size | Seconds | Headquarters p99 before and during, ms |
| --- | --- | --- |
| 1.5 × baseline + 2 ms | 54.3 | 13.1, 28.2 |
| 1.5 × baseline + 1 ms, whole turns | 70.1 | 11.1, 23.3 |
| 1.4 × baseline + 1 ms, fix 4 (chosen) | 55.8, 56.7, 68.5 | 17.4, 31.7; 26.9, 38.9; 12.4, 22.5 |

The baseline that a run happens to measure matters more than these constants. The pacer sees a mean at the leader, while the
gate is a p99 at the client, so it cannot guarantee the gate. The next design to try is feedback on the share of commits
above twice the baseline's p99.

Two effects are unexplained. In two of the last three runs, latency spiked about a second before the heal. In the 5 s after the
two fastest runs, the freshness p99 was 412 and 522 ms, perhaps because the slowest node was still copying from its peers.

## The three-day outage

Nothing broke at 194 million events. One origin drains at 0.64 million events/s, three times what a 50 Mbit/s uplink carries,
so it was not optimized. The client that compared the events with their acknowledgements received only 56 MB/s through its
tunnel, and was stopped after about two thirds of them. While it ran, the live p99 from the same machine was either 13–19 ms
or 64–144 ms, changing with each new connection. That suggests a shared queue in the tunnel, but a client's replay is not
paced as a catch-up is.

## What did not help

One run on set A held the rate at 70 MB/s and switched settings every 4 s. Each figure is the median of six one-second p99
values at headquarters, in ms; single values scatter by 10 ms or more.

| Setting | Links on all nodes | At most one link on the leader |
| --- | --- | --- |
| Reference: 6 of 8 cores store the backlog | 37 | 35 |
| 8 MB/s instead of 70 | 19 | 17 (three values) |
| 2 cores | 29 | 34 |
| Half the window and half the group size | 32 | 34 |
| `GOGC=400` | 75 | 39 |
| Reports every 80 ms, watermarks every 200 ms | 39 | 30 |
| No early writeback | 33 | 30 |

- Only the rate has a clear effect. Half of the cores became the limit, on weak evidence.
- Wrong guess: every append crosses the leader's network four times, so moving the links off it should help. It was dropped.
- Wrong guess: fewer collections should shorten the tail. System time rose instead, probably from touching new memory.
- Early writeback (`sync_file_range` per 256 KiB) gained nothing on these disks. It stays because it bounds what a sync
  must write, which would otherwise be two seconds of a transfer.

One run was lost to a bug in the grouped store, which recorded offset 0 for every block. The transfer tests caught it; the
shipping tests passed.

## What would break first at 2,000 sites

This is reasoning from the growth between 10 and 199 sites, not a measurement.

1. **Syncs of live mirrors.** Each origin has its own files, and a round takes 1 ms per mirror. Freshness already misses its
   250 ms at 199 sites, and would be over 2 s. Live tails would need one shared log with a single fsync.
2. **Reconnection.** Every transfer starts with 192 KiB of unpaced credit: 390 MB at once. The first second already has a p99 of
   87 ms at 199 sites. Links would have to be admitted gradually.
3. **Reports.** Each lists all mirrors, about 64 bytes for each, 33 times a second to four peers: 17 MB/s per node. They would
   have to carry changes only.
4. **Index memory.** Mirrors share 128 MiB of memtables, so each would flush at 64 KiB and merging would dominate.
5. **Disk.** At today's peak rate per site, every node of headquarters would write 4 TB a day. That needs retention, or
   several headquarters realms.
