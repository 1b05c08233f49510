# Where the time goes with 3,000 sites

## Questions for separate machines

On one 32-core host, 600 emulated sites at 12,000 events/s already take 13 cores of headquarters, and its threads wait five times as long for a core as they run.
That host cannot hold the 120 cores of headquarters, nor 160 GB of copies. So only separate machines can answer:

1. What is the largest chain that headquarters catches up with, before its redesign, and where does the time go?
2. The same afterwards, at the full size: 3,000 sites, 1.1 billion events and 300,000 live events/s.

The smallest cluster for that has 15 machines of 8 cores for headquarters, ten for the emulators, which must be able to pack 9 million events/s at 7 µs each, and one each for the live load and a consumer.

## Method

[Emulated sites](../benchmarks/README.md#emulated-sites) of three nodes, with TLS, filtered exports, three live runs each, and the varied payload in single appends.
One site in a hundred is large: 18 million events, 5,000 live events/s, 50 Mbit/s and 50 ms. The others have 180,000, 50/s, 2 Mbit/s and 600 ms.
Headquarters has five voters and ten storage nodes, and takes 200 appends and five wants per second.

```sh
realmlog bench catchup ROLE --hq-hosts ... --hq-storage-nodes 10 --sites 0 --emulated-sites 3000 --large-sites 30 --emulators 10 --nodes 3 \
  --events 180000 --batch-events 1 --streams 1700 --rate 50 --site-skew 0 --link-mbit-s 2 --rtt 600ms --hq-exports 'hq/sites/{realm}/' \
  --runs 3 --want-rate 5 --idle 10s --warmup 5s --steady-state 15s --tls --cert-dir DIR [--consumers 1] [--profile-dir DIR]
```

The machines are AMD EPYC virtual machines that share hosts. They are 2 ms apart through user-space tunnels, which use their own cores, and their speeds differ by up to two times.

## Before the redesign (e46dd053)

**The full size does not work.** With 3,000 sites and a backlog of only 18 million events, headquarters confirmed about two thirds of the 300,000 live events/s in the minute after it had caught up,
and its lag kept growing. The table is for a third: 1,000 sites, 360 million events and 99,500 live events/s. It is one run, with profiling on. All 403 million events were verified by origin.

| | Seconds | How it is counted |
| --- | --- | --- |
| **Catch-up** | **365** | Until the last site's backlog was served. The gate failed: the append p99 rose from 17 to 461 ms. There was no election. |
| **Limit** | **59** | A large site's link: 18.07 million events at the 19.9 B of a packed sample, in the 6.15 MB/s that its live events leave, and 0.4 s to connect |
| Limit of the CPUs | 28 | 360 million × (8 µs to unpack + 1.3 µs to verify, index and write) on 120 cores. Both costs are from earlier profiles. |
| Limit of the network | 9 to 15 | 360 million × (20 B + two copies of 49 B) over 15 nodes, at the 190 to 330 MB/s that TCP reached between such machines earlier |

| Phase, seconds from the heal | 50% of sites | 90% | Last |
| --- | --- | --- | --- |
| Reconnect | 2.8 | 3.3 | 5.2 |
| Receive: the site has sent its last block | 43.8 | 72.5 | 365.0 |
| Committed and served | 54.5 | 74.3 | 365.2 |
| Indexed on every node, for 200 sites | 55.8 | 76.0 | 366.6 |
| One consumer of the merged order | | | Stopped unfinished after 640 s |

A want took 215 ms at p50 and 1.6 s at p99, against 83 and 133 ms before the heal.

| Share of a machine's 8 cores, up to the 90% | Voters | Storage nodes |
| --- | --- | --- |
| Computing: the node in user mode | 22% | 32% |
| Sending and writing: the node in the kernel | 6% | 12% |
| Sending: the tunnels, and the benchmark's probes | 9% | 13% |
| Withheld by the host | 16% | 15% |
| Idle | 47% | 28% |
| Share of the time in which a thread was blocked on the disk | 7% | 30% |
| Sent; written, MB/s | 25; 7 | 77; 69 |

Meanwhile, of the 913 transfers from links, 14 were computing, 1 was on the disk, 4 waited for a lock, **255 waited for the background scheduler**, and 639 for input. Of the 2,036 from peers, 299 waited for that scheduler.

| Mean seconds of a site | Reconnecting | Link busy | Link idle: no credit | Sent, not yet committed |
| --- | --- | --- | --- | --- |
| First 90% | 2.9 | 36.1 | 6.3 | 6.9 |
| Last 10% | 2.7 | 47.3 | 40.2 | 2.3 |
| Last site | 1.1 | 115.1 | 248.8 | 0.1 |

**Why the last were last.** They are the ten large sites, at 168 to 365 s. They have more work, and they waited:

1. Packing was nearly off. An event took 45 B on the links instead of 20, so a large link alone needed 115 to 125 s. A transfer whose link another node carried never packed, and waiting for the scheduler counts as being too busy to pack.
2. Placement thrashed. A node that synced 1.5 s later than its peers lost all its active origins, which made the next nodes late. The leader logged at least 3,898 new copysets for 1,000 origins.
   Each of the five last sites had 9 to 14 links and 16 to 21 transfers, and the storage nodes ended with 2.8 to 9.7 GB each.
3. The control loops took the cores. Without any event, headquarters used 11 cores, and 42 under live load, at a lag p99 of 7.8 s. The voters stored no mirror and used 2.3 cores each.
   The leader spent 14% in `historyMonitor`, 13% in the coordinator and 12% in the build scheduler, which visits every origin.

The consumer received 33 GB for a log of about 20 GB before it was stopped. A replay of live traffic ran at 0.33 million events/s.

## After the redesign

Each run has the full size. B, C and D have one real site of three nodes in place of an emulated one. A and B ran with profiling, and A with a consumer.

| Run | Code | Emulators | Catch-up, s | Verified events |
| --- | --- | --- | --- | --- |
| A | 91064abf: incremental control loops, tail journal, packing over carried links | 8 | 399 | 1.22 billion |
| B | 8e1d717f with the changes that became 8db78db3: a scheduler class for long backlogs, and slow nodes get origins back | 8 | **265** | 1.17 billion |
| C | 2850afe3, on other machines | 10 | **314** | 1.19 billion |
| D | The same, on the machines of C | 10 | **391** | None: see below |

**The limit is 59 s,** that of a large site's link, counted as above. For it the CPUs must unpack at least the large sites: 540 million × 8 µs + 1,079 million × 1.3 µs is 48 s on 120 cores.
Each node must receive 9.5 GB, which takes 29 to 50 s. So the runs take 4.5 to 6.6 times the limit, and miss the target of 120 s. The release was not run at this size.

| Phase, seconds from the heal: 50%; 90%; last | A | B | C |
| --- | --- | --- | --- |
| Reconnect | 3.0; 4.5; 11.6 | 3.2; 5.4; 15.4 | 4.2; 5.5; 9.3 |
| Receive | 162; 248; 399 | 128; 175; 264 | 112; 254; 314 |
| Committed and served | 221; 269; 399 | 135; 175; 265 | 125; 254; 314 |
| Indexed, for about 220 sites | 235; 284; 401 | 147; 185; 265 | 141; 255; 315 |
| One consumer | Stopped at 405 s, with 563 million | Not run | Not run |

| Single requests during the catch-up, ms | A | B | C |
| --- | --- | --- | --- |
| Append at headquarters, p99 before; during | 45; 153 | 32; 55 | 204; 334 |
| Trivial want, p50; p99 | 107; 655 | 120; 332 | 142; 4,424 |
| 100 kB of alarms of the real site | | 3,564 | 7,344 |

| Share of a machine's 8 cores up to the 90%: voters; storage nodes | A | B | C |
| --- | --- | --- | --- |
| Computing: the node in user mode | 14; 30% | 10; 36% | 9; 34% |
| Sending and writing: the node in the kernel | 6; 13% | 5; 15% | 5; 13% |
| Sending: the tunnels, and the benchmark's probes | 12; 15% | 12; 18% | 10; 17% |
| Withheld by the host | 13; 16% | 15; 11% | 24; 10% |
| Idle | 55; 26% | 58; 20% | 52; 27% |
| Share of the time in which a thread was blocked on the disk | 8; 39% | 9; 38% | 11; 32% |
| Sent by a storage node; written, MB/s | 73; 79 | 108; 120 | 89; 101 |

In B, 1,842 of the 2,974 transfers from links **waited for the background scheduler**, 1,108 for input, 4 for a lock and 2 for the disk; 18 were computing. Of the 5,991 from peers, 1,135 waited for that scheduler.

| Mean seconds of a site: first 90%; last 10% | A | B | C |
| --- | --- | --- | --- |
| Reconnecting | 3; 3 | 4; 4 | 4; 4 |
| Link busy | 37; 44 | 36; 41 | 37; 37 |
| Link idle: no credit | 125; 149 | 76; 140 | 73; 221 |
| Sent, not yet committed | 38; 86 | 7; 0 | 17; 0 |

**Why the last were last.**

- **A: waiting for others.** Two storage nodes were judged slow and got no origins back before the end, so eight machines did the work. The large sites had a lead of only 1 s in a queue of over 300 transfers per node.
  They ran at the speed of their links only once the small sites had ended.
- **B: a slower machine, outside headquarters.** The four last sites, at 228 to 265 s, were all the large ones of one emulator, which had also generated its backlog a quarter slower. All others had ended by 209 s.
- **C: waiting, and a slower machine.** A tenth of the sites had idle links for 221 s and ended at 254 to 279 s. That is the share of one primary, but the benchmark does not record primaries. The last site was on an emulator whose host withheld 4 of its 8 cores.
  The leader changed 3 s after the heal; the hosts withheld a quarter of the voters' time, and the append p99 was 204 ms before.
- **D: a fault.** The storage nodes held 8 to 24 GB, and one filled its disk. The benchmark's probe failed there and stopped that node. All sites still became replayable, but the run ended before its verification.

### What stands in the way

1. **Ten machines do the work, and their cores are 80% taken.** In B they took in 8.5 million events/s at best; 120 s needs 9.3 million on average. A storage node spends 18% of its profile on verifying blocks, 13% on indexing them,
   11% on unpacking and 22% in system calls. The voters are over half idle. The tunnels and the hosts take 29% of each machine, which dedicated hardware would not.
2. **A large site's link is hardly packed.** It carried 39 to 47 B per event, so it needed 117 to 122 s by itself. One core at each end packs and unpacks a link. Packing in independent groups on several cores is not built.
3. **An origin has one primary,** so a slow machine delays all its origins, and placement evens out neither time nor bytes. Striping is not built.
4. **One consumer of the merged order is slower than the live load.** It received 33,000, 180,000 and 38,000 of 300,000 events/s in A, B and C, and a later replay of those events ran at 0.18, 0.49 and 0.05 million/s.
   In B, none of the machines was saturated. Its rate seems to follow the round trips to the storage nodes; that is a guess, without a trace.

### Live load at the full size

| | A | B | C | With the archive |
| --- | --- | --- | --- | --- |
| Cores of all nodes at 300,000 events/s; target 25 | 31 | 26 | 32 | 25 |
| Largest node, MiB; target 4,096 | 4,804 | 3,852 | 4,611 | 3,659 |
| Disk flushes per second and node | 384 | 383 | 388 | 348 |
| Lag p99 of one consumer after 15 s, s; growing | 14.5 | 8.1 | 14.0 | 44 after 130 s |
| Cores without events | 10.1 | 1.9 | 8.1 | |

The run with the archive had the code of C, a backlog of 1,000 events per small site, and versitygw on one more machine. **The archive did not keep up.** Headquarters made 6 requests in 125 s of the steady state, and 49 in the whole run up to the end of the live load.
Three minutes later the bucket had 256 objects with 2.0 GB. So the target of 300,000 requests per day is not measured; objects of that size would be about 160,000 per day. The cause is not known.
The run was stopped before its verification, because its two replays of 28 million live events had not ended after 190 s.
A full backlog does not fit on that machine's disk. The idle period begins 5 s after the last site has first connected, while links still move to their primaries. In B that had taken longer, which probably explains its lower figure.
The catch-up of 300 sites after 72 hours, and faults at this size other than that of D, were not run.

## The release and the redesign on one machine

An idle 32-core machine ran both versions alternately, under the same benchmark binary. The redesign is 0759065d in the first three measurements and 63b508e2 in the others.

```sh
common="--sites 0 --nodes 1 --hq-node-cores 8 --site-skew 0 --streams 2000 --baseline 1s --node-binary BINARY"
live="$common --events 1 --hq-rate 0"
realmlog bench catchup $live --emulated-sites 985 --rate 1 --hq-storage-nodes 10 --warmup 12s --idle 6s --steady-state 10s
realmlog bench catchup $live --emulated-sites 200 --rate 150 --warmup 2s --steady-state 10s [--hq-storage-nodes 10]
realmlog bench catchup $live --emulated-sites 985 --rate 30.5 --hq-storage-nodes 10 --warmup 4s --steady-state 12s
realmlog bench catchup $common --emulated-sites 40 --events 500000 --payload uniform --rate 750 --warmup 0s --steady-state 4s
```

| Sites / nodes, events/s | Measurement | Release, 95c02e4 | Redesign | Target |
| --- | --- | --- | --- | --- |
| 985 / 15, idle | Cores | 6.86, 6.62, 6.50 | 0.54, 0.59, 0.56 | 0.6 |
| 985 / 15, 985 | Cores | 22.7, 24.7, 24.7 | 3.44, 3.40, 3.30 | 2 |
| | Lag p99, ms | 1,040, 733, 700 | 224, 227, 226 | |
| 200 / 15, 30,000 | Cores | 19.6, 20.3, 20.4 | 4.39, 4.51, 4.06 | |
| | Flushes/s of all nodes | 2,561, 2,891, 2,685 | 830, 821, 818 | |
| 200 / 5, 30,000 | Cores | 9.30, 8.22, 8.08 | 2.71, 2.80, 2.74 | 15 nodes over five: 1.2 |
| 985 / 15, 30,000 | Cores | 22.1, 23.3, 24.1 | 6.82, 6.68, 5.69 | 4 |
| | Lag p99, ms | 11,010, 6,619, 11,665 | 868, 946, 561 | 1,000 |
| | Flushes/s of all nodes | 1,992, 2,749, 2,230 | 495, 447, 454 | No growth |
| | Replay, million/s | 0.07, 0.32, 0.11 | 0.32, 0.49, 0.62 | 6 |
| | The same with compact tokens | | 0.57, 0.80, 0.90 | |
| 40 / 5, 30,000 | Catch-up of 20 million, s | 4.6, 6.5, 8.2 | 5.2, 7.1, 6.2 | No slower |
| | Append p99 during, ms | 8.5, 7.2, 12.5 | 8.8, 18.4, 7.2 | |
| | Cores; lag p99, ms | 4.4, 4.1, 3.5; 236, 225, 227 | 3.0, 2.7, 2.7; 221, 224, 220 | 250 ms |

The replays cover at most 360,000 events, so they include their start. The host withheld over 3 cores in the redesign's first two runs at 985 sites and 30,000 events/s.
The sites are emulated, because the link proxies of 985 real ones exceed the limit of 20,000 open files.

## Do emulated sites cost the same as real ones?

300 one-node sites of each kind alternated on an idle 32-core machine, at 91ea30e7: 20,000 events and 50/s each, TLS, 2 Mbit/s and 600 ms, 15 nodes, data in memory, and `--no-site-reads --forwarded-rate 0`.

| Headquarters | Real | Emulated | Medians |
| --- | --- | --- | --- |
| Idle cores | 0.69, 0.73, 0.67 | 0.82, 0.78, 0.68 | +12% |
| CPU seconds of the catch-up | 324, 157, 149 | 178, 167, 162 | +7% |
| Catch-up, s | 22.3, 13.1, 12.2 | 13.8, 12.4, 11.6 | −5% |
| Live cores | 6.30, 7.08, 6.87 | 6.50, 5.79, 5.86 | −15% |
| Mean memory under live load, MiB | 485, 385, 365 | 319, 310, 317 | −18% |
| Highest memory during the catch-up, MiB | 833, 649, 646 | 482, 470, 457 | **−28%** |

CPU time agrees within 20%, but the peak memory does not, so the memory figures above may be too low. The real sites saturated the machine during the catch-up, and the host was contended in their first run.
The comparison has no live runs, and emulated sites send no priority events.
