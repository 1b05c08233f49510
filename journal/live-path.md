# The live path of headquarters

## Problem

With 40 sites, a live event cost headquarters 127 µs, 40 times its cost in a backlog, and each mirror had its own sync. With 200 sites of 50 events/s on 15 nodes,
the profile had 13% in encoding the tail again (for each peer, and for each remote read), 10% in syncs and 6% in hashing the tail again.

The cost is per batch, not per event: a site of 50 events/s sent six events every 120 ms. So the roofline has two parts. Per event, with three copies:
unpacking 6 µs, sealing 3 × 1.5, hashing, indexing and the journal 3 × 1, in all about 14 µs. Per batch: one read from the link and a write and a read
per peer, each about 30 µs with its wakeup, so 150 µs. At 20 events per batch that is 21 µs per event, or 6.4 cores at 300,000 events/s.

All figures are from one host of 32 cores with a load average of 50 to 200. They are CPU times or counts unless they say otherwise, and single runs unless a range is given.

## Changes, and what each gained

| Change | Measurement | Before | After |
| --- | --- | --- | --- |
| Fragments for peers copy their columns; a log keeps the marks of its last six appends; the unpacker continues its hash | `BenchmarkLiveBatch`, primary and two peers, µs per event | 29.5 | 12.7 |
| Tail journal | 200 real sites, 15 nodes, 10,000 events/s: write calls per second; MB/s written; share of CPU in syncs | 5,300–7,100; 52–76; 10% | 1,600; 31; 5% |
| S2 instead of zstd in the journal, which now uses the Snappy subset of that encoder | ns and bytes per event and copy, of 292 plain | 907; 62 | 240; 93 |
| One call per copyset for the live ranges of a merged page | Calls per page of five origins | at least 5 | 1 |
| A stale page opens only the mirrors that it can reach | 1,000 sites, one subscriber | 0.65 cores | not measured alone |
| Packing, resumption and the tail delay also through a carrier | Share of live events that were packed, 600 sites | about 15% | all |
| Tail delay of up to 400 ms | Batches per second of a busy site | 8.3 | 2.5 |
| Fetches of whole blocks, longer plans, fuller pages | `BenchmarkReplayOfLiveTraffic`, full tokens, million events/s by wall time, 985; 3,000 sites | 1.3; 0.03 | 2.7; 1.5 |
| | The same: fetched bytes per event | 103; 9,246 | 50; 63 |

Together with the first changes of the control plane, 40 real sites at 30,000 events/s on five nodes went from 3.3–3.6 to 2.6 cores and from
90 to 48 MB/s written, at a lag p99 of 193–196 ms before and 189–227 ms after. That was still with zstd.

Two changes follow from profiles of 15 machines, and their own gains were not measured. A block of a 2 Mbit/s link cost each copy its own open, read and write, so a peer now pauses during a backlog.
And the 30 large sites, which end the catch-up, waited in the background scheduler behind hundreds of small ones. The first design let their steps count as having arrived up to 1 s earlier. It failed at 3,000 sites,
where the large links still idled for up to 270 s, probably because one round of the queue takes longer. A longer lead would starve a small site among large ones, so they now have a class of their own, with a weight.

## The tail journal

| Option | Verdict |
| --- | --- |
| Physical records (path, offset, bytes) below the log | Not built. Replay would have to precede every open, and needs disk space. |
| Replay all logs at start, then delete the journal | Not built. A node with a full disk could not start. |
| **Logical records, replayed in memory when a log opens** | Built. The chain hash decides whether a record continues the log, so a stale or damaged journal cannot give a wrong event. Salvage and verification open mirrors in the same way, and needed no change. |

A record must not outlive a truncation, or it would restore the removed events in place of their successors. So `Truncate` first syncs the log and commits a record that voids the earlier ones.
Without that record, 8 of 12 seeds of the package's fault test fail; without the journal's fsync, all six of the simulation's power loss test. The fault test also passed 1,500 seeds.

A file ends at its first invalid frame. Searching for later frames would save little, since every log in the lost frame has a gap, and would have to scan payloads that clients control.

A checkpoint syncs each mirror once per MiB of its records. Beyond 128 mirrors per node the bound of 128 MiB applies, so from there its syncs per event grow with the mirrors:
an estimated 300 per second with 900 mirrors and 90,000 events/s, against 7,500 batches per second before.

## Wrong guesses, and what was left out

- **Relaying the bytes as received.** They are packed with a model that belongs to the link, so each peer would spend 6 µs per event and 3 MiB per origin. Copying the columns is cheaper.
- **One connection per peer for all origins.** Not built. With 1,000 sites on ten storage nodes, a pair of nodes exchanges 55 batches per second, so a write every 50 ms would carry
  fewer than three. Serving and reading the peers' connections was 5% of the CPU. It would save about half of that, and 1,200 sockets per node at 3,000 sites.
- **The lack of packing** first looked like a model that a long first batch discards. A sweep of batch sizes refuted that. The primary set its options only for a link of its own.
- **Memtables of 512 KiB per mirror** cut indexing from 390 to 205 ns per event with 900 mirrors of 3,000 streams, but raised the peak from 355 to over 1,000 MiB. The memory of a node is the tighter target, so
  the limit of 128 MiB stays. The patch is `experiments/live-path/memtables-per-index.patch`.
- **Keeping blocks from one plan of a replay to the next** would save the remaining 10 to 40% of the fetched bytes. It needs the node to confirm the history of a block's events beyond the request.

## What stands in the way

- With 1,000 sites at 30,000 events/s, all nodes took 7.9 cores. Transfers were 1.4 of them, of which unpacking with cold caches 0.5, and the journal 0.4.
- A packing model takes about 3 MiB per link, which is over half of the heap of a storage node at 3,000 sites.
- One link is packed and unpacked by one core at each end. A site with 50 Mbit/s so reached 143,000 events/s at 36 bytes, and the best mix would reach about 170,000.
- A replay decodes at about 0.5 µs per event, and a full token costs the reading goroutine 90 ns per event with 985 origins and 290 ns with 3,000. With compact tokens the benchmark reached 4.5 and 2.6 million events/s.
