# The catch-up of 3,000 sites with striping and parallel packing

## Question for separate machines

One 32-core host cannot hold the 120 cores of headquarters or its 160 GB of copies, and all its nodes have one speed and one disk.
Do striping, parallel packing and the batched merged read bring [the full size](three-thousand-sites.md) from 265 to 391 s down to 120 s, and where does the time go then?
The cluster and the command are those of that entry.

## Runs

Each run is single, has the full size and profiling, and verified 1.14 to 1.15 billion events without an election. E and F shared one cluster, and the others a second.
The hosts withheld 0.8 to 1.6 of a machine's 8 cores on average, and 4 to 5 from the worst. So a difference of under 15% between two runs shows nothing.

| Run | Code | Catch-up, s | Median of the 30 large sites, s | Append p99 at headquarters before; during, ms |
| --- | --- | --- | --- | --- |
| E | The first [striping](stragglers.md), [parallel packing](parallel-packing.md) and [merged reads](merged-reads-of-many-origins.md), with a consumer | 177 | | 93; 128 |
| F | The same, without a consumer | 213 | | 11; 18: the gate held |
| G | eb18a219: nine slots on storage nodes, indexing last, and critical links pack | **202** | 186 | 25; 50 |
| I | A long backlog's window covers 150 ms of the host's delays | **210** | 167 | 29; 97 |
| J | I, and a link packs only from 85% of the node's time instead of 67% | **189** | 170 | 151; 1,384 |
| K | I, and long backlogs stay where they are; later merged reads | 203 | 168 | 10; 54 |
| M | K, with a consumer | 231 | 181 | 33; 117 |

The product has the catch-up of I. **The limit is 59 s,** that of a large site's link, [counted as before](three-thousand-sites.md). The runs take 3.0 to 3.9 times that, instead of 4.5 to 6.6, and miss the target of 120 s.

| Phase, seconds from the heal: 50%; 90%; last | G | I | M |
| --- | --- | --- | --- |
| Reconnect | 2.9; 3.9; 13 | 2.9; 3.5; 5.1 | 2.8; 3.4; 5.5 |
| Receive | 111; 138; 202 | 115; 135; 209 | 130; 166; 230 |
| Committed and served | 117; 139; 202 | 117; 136; 210 | 132; 170; 231 |
| Indexed, for about 220 sites | 164; 185; 203 | 156; 170; 211 | 175; 189; 232 |
| One consumer | | | 228; 266; 307 |

| Single requests during the catch-up, ms | G | I | M |
| --- | --- | --- | --- |
| Trivial want, p99 before; during | 172; 319 | 150; 745 | 187; 606 |
| 100 kB of alarms of the real site | 4,762 | 5,662 | 4,416 |

| Share of a machine's 8 cores up to the 90%, mean of all 15 | G | I | M |
| --- | --- | --- | --- |
| Computing: the node in user mode | 37% | 37% | 36% |
| Sending and writing: the node in the kernel | 13% | 12% | 13% |
| Sending: the tunnels, and the benchmark's probes | 14% | 17% | 15% |
| Withheld by the host | 19% | 15% | 18% |
| Idle, much of it on the leader and the other voters | 18% | 20% | 18% |
| Share of the time in which a thread was blocked on the disk | 31% | 28% | 34% |
| Sent; written, MB/s | 88; 87 | 85; 96 | 77; 84 |

In I, 2,168 of the 2,825 transfers from links waited for the background scheduler, 610 for input, 18 for a lock and 2 for the disk; 26 were computing.

| Mean seconds of a site in I | Reconnecting | Link busy | Link idle | Sent, not yet committed |
| --- | --- | --- | --- | --- |
| First 90% | 3 | 36 | 71 | 2 |
| Last 10% | 3 | 44 | 95 | 2 |
| Last site | 1 | 101 | 107 | 0 |

**Why the last were last: more work, and waiting for others.** In every run but E they are large sites. Their links need 80 to 120 s at the share that is packed, and idled for another 60 to 140 s, mostly while the small sites had the cores.
Once those have ended, the large ones continue at the speed of their links, and a third to a half of the cores of headquarters idle. In E, 184 of the last 300 sites were small ones of one slow node, which striping then did not recognize.

## What was tried for the large sites

| Guess | Change | Result |
| --- | --- | --- |
| The scheduler admits too little | Nine slots instead of six | The nodes used 59 cores instead of 52. The machines had little more to give. |
| The credit window takes the host's delays for a queue on the link | `busyHostDelay` | In a model, a link is over 90% full instead of under 60%. The median large site ended 19 s earlier, the last one no earlier. Kept. It can queue 0.3 to 1 s on that link. |
| Packing takes cores that the links do not need | `slackFraction` of 0.85 | Within the noise. Not kept. |
| Each move idles a link, and the last sites of I had moved every 6 s | `experiments/keep-long-backlogs` | Half as many moves of large sites, but 13,000 to 19,000 moves in all instead of 11,500, and no earlier end. Not kept. |

In K and M, a consumer's lag p99 after the catch-up was 8.6 s and a replay ran at 0.3 to 0.4 million events/s, against about 3 s and 2 million in I and J. The further segments may explain that, or the later change to merged reads,
which the product has. No run separates the two.

## What stands in the way

1. **CPU time.** K confirmed a nearly constant 7.3 million events/s on 59 cores, which is 8 µs per event, live events included. That alone needs 160 s. The leader, the tunnels and the hosts leave little more.
   A storage node's profile has 19% in unpacking, 19% in system calls, 15% in indexing, 11% in verification and 4% in its coordinator. 120 s needs 6 µs, in a perfect order.
2. **The order.** The large links should be full from the first second, and are not. Why they still idle with a large window and no moves is not known; that needs a trace of one link.
3. **Moves are not free.** A catch-up moves each origin about three times, and afterwards the voters hand their segments back. The nodes then use 34 cores instead of 25.
4. **One consumer** on 8 cores verifies 5.5 million events/s, so it needs 205 s by itself. It had everything after 1.8 times the catch-up in E, and 1.3 times in M.

## Live load with the archive

Two runs had a backlog of 1,000 events per small site, versitygw on one more machine, and a steady state of 90 s at 300,000 events/s.

| | The code of G | The code of K |
| --- | --- | --- |
| Cores of all nodes; largest node, MiB | 25.1; 2,892 | |
| Lag of one consumer, p50; p99, s | 1.0; 3.1 | 1.9; 5.6 |
| Replay of those events, million/s | 3.6 | About 2 |
| In the bucket | 2.0 GB of about 2.2, some 20 s after the load had ended | 2.4 GB, some 40 s after |
| Archive requests per day, extrapolated | 217,000 | |

The second run was stopped by mistake before its verification. Both had a minute with almost no upload, and are too short for a small site to fill a segment. So they show neither that the archive keeps up, nor the daily requests,
which the [benchmark of one site](archive-bundles.md) puts at 730,000.

## Second question for separate machines

The runs above differ in their code, and none is the product. What do three runs of one build take, and what does a large site's link do in each second of them?
One host cannot answer that, for the reasons at the top. The cluster is the same, without the consumer's machine.

The runs N, O and P used 99dc8ee, one after another on one cluster, with profiling. Each verified 1.13 to 1.14 billion events without an election or a lost lease, and failed the gate.
O and P also polled one node's status every 3 s, and P took a goroutine profile of every node every 4 s. The transfers' code is that of I, so the shorter times show how runs vary, and are no gain.

| | N | O | P |
| --- | --- | --- | --- |
| **Catch-up, s; the limit is 58** | **187** | **177** | **159** |
| Reconnect: 50%; 90%; last | 3.0; 4.1; 10 | 2.9; 3.6; 7.5 | 2.8; 3.4; 5.0 |
| Receive | 110; 132; 187 | 93; 113; 177 | 99; 116; 159 |
| Committed and served | 115; 136; 187 | 95; 120; 177 | 101; 119; 159 |
| Indexed, for 221 sites | 152; 167; 188 | 148; 156; 179 | 132; 144; 159 |
| Append p99 at headquarters before; during, ms | 25; 115 | 38; 63 | 23; 258 |
| Up to the 90%, of a machine's 8 cores: computing | 38% | 40% | 40% |
| The node in the kernel | 13% | 13% | 12% |
| The tunnels and the probes | 15% | 16% | 18% |
| Withheld by the host | 15% | 13% | 12% |
| Idle | 19% | 18% | 18% |
| Share of the time in which a thread was blocked on the disk | 29% | 31% | 22% |
| Last site: link busy; link idle, s | 99; 87 | 122; 55 | 90; 68 |
| Live lag p99 afterwards, s | 1.9 | 2.7 | 2.8 |

The lag of 8.6 s in K and M did not return, so the batched merged reads were not its cause by themselves.

| Committed thousand events/s of the median unfinished large site | O | P |
| --- | --- | --- |
| While the small sites catch up, to 100 s | 93 to 147 | 80 to 172 |
| From then to 150 s, when few transfers wait for the scheduler | 62 to 81 | 106 to 161 |
| What its link allows: unpacked; packed | 150; 320 | 150; 320 |

**Wrong guess:** that the large sites run at the speed of their links once the small ones have ended. In O they became slower. That is also when the nodes index the small sites' backlogs.

**Why the last were last: they waited for other work, and sent too many bytes.**

1. The last sites' links were busy for 84 to 122 s instead of 58, so most of their blocks were not packed.
2. In each 8 s, up to 12 of the 30 large sites changed their primary, and often one made no progress.
3. From 105 s on, the goroutine profiles of P have on average 21 goroutines of all nodes blocked in `Index.freezeActiveMemtable` below `enforceBudget`, 19 on a log's
   `writeMutex` in an index query that indexes first, and 18 in `diskHealth.startWrite`. A long backlog indexes inline beyond a million unindexed events, so it can wait for the first two.
   The profiles do not say which origin a goroutine serves, so that this slows the large sites is an inference. No fix was tried.
