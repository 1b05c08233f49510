# The cost of an append

## Problem

[Append throughput](append-throughput.md) ended at 340,000 single-event appends/s and 28 CPU-s per million over five nodes,
with a profile that looked flat. Ten times the best peer is 530,000/s at a p99 of 20 ms, and an eighth of its CPU time is 9.4.

The profile was flat only by function. Grouped by goroutine, with kernel stacks from `perf record -e cpu-clock -g`, half
of it was two components that every node runs: apply and the block encoder.

*Idle* figures are from a 32-vCPU virtual machine that ran nothing else, though its host did. *Loaded* figures are from 18
reserved vCPUs of a like machine whose other 14 were busy; identical runs there differ by up to 30%. Five nodes share one disk. Runs of
`realmlog bench append` last 2.5 to 4 s. *CPU* is CPU-s per million, or µs per append, over five nodes.

## What each change gained

Each row adds one change. End-to-end figures are loaded, one run each in one series, with 4,096 in flight.

| Change | By itself | Appends/s | CPU |
| --- | --- | --- | --- |
| Before | | 355,000 | 26.3 |
| The appends of one gRPC message share a proposal call, a clock reading and three allocations; the receive buffer is reused | Receiving goroutine: 2.0 to 1.05 µs | 385,000 | 24.4 |
| Templates are matched 24 bytes at a time, and a number is text until it varies; UUIDs are packed by words; streams need no map | `BenchmarkEncodeSections`: 790–850 to 490–590 ns, at the same 30.25 B per event | | |
| Six blocks share one encoder goroutine and one write | File calls, CPU: 0.91 to 0.46 | 384,000 | 21.8 |
| A batch finds its own events by the hashes of the index lookups, not in two Go maps | `BenchmarkApply`: 1,810–1,990 to 1,680–1,740 ns | | |
| A head cache bucket starts with tags, and a record names the stream's memtable entry: 4 more bytes per stream | 1,390–1,490 ns | 397,000 | 21.0 |
| The client wakes callers in parallel groups of 64 | Its receiving goroutine: 1.6 to 0.5 µs. On tmpfs, 436,000 to 473,000/s | | |
| Chain hashes are computed at first use, under load by the encoder | 0.27 µs leaves the apply goroutine; CPU is unchanged. 389,000–493,000 to 443,000–483,000/s, within the noise | | |
| Entries are pipelined from 64 KiB instead of 128 | Idle, 5,120 in flight: 486,000 and 497,000 to 509,000 and 507,000/s, at equal CPU | | |

A third idle pair for that row, 273,000 and 479,000/s, met a contended host. Entries of 64 KiB had cost 10% more CPU time before. By the time of this row the [commit path](wake-ups.md) had become cheaper.

## Tried and rejected

| Design | For | Result |
| --- | --- | --- |
| One node encodes each block and four copy it (`experiments/append-throughput/encode-once.patch`) | CPU | Idle: 20.0–20.1 to 17.8–18.2, and no more appends/s. That is an upper bound: the copy went through tmpfs and was not verified. Verifying means decoding, which costs half of encoding, and without it one node's fault damages all five copies. |
| Entries compressed with Snappy, 331 to 97 B per append | Both | Idle: 470,000–475,000 to 390,000–424,000/s, and CPU 20.0–20.1 to 20.4–21.9. Encoding takes 0.26 µs and each decoding 0.14. |
| The same, and the leader does not decode its own entries (`compressed-entries.patch`) | Both | Loaded: 396,000–433,000/s against 425,000–444,000, and CPU 19.7–20.9 against 18.7–19.8. It would also need a format negotiation for rolling upgrades. |
| Commands as the 4-byte words that differ from the previous command | Both | 220 B at 0.16 µs. One longer number shifts all later words. Not integrated. |
| Huge pages for the Go heap | CPU | Loaded: 20.7 and 22.9 against 20.8 and 21.9, with a p99 of 25–34 instead of 20–21 ms. Page faults rose from 1.4 to 5.3 in the profile, nearly all of it clearing huge pages. |
| `GOGC=300` | CPU | Idle: 17.8, 24.9 and 25.2 against 20.0, with 490–570 instead of 320 MiB. Marking is 0.5 of the CPU; first touches of new memory cost more. |
| A locked thread for the apply goroutine, to keep its cache | CPU | Loaded: 20.7 and 22.4 against 20.0 and 21.1. |
| Followers apply only every 12 ms, also at peak load | CPU | Loaded, one run: 19.8 against 20.0. |
| No Huffman coding of sections whose bytes look uniform | CPU | 570–600 ns against 490–590. The test cost what it saved. |
| Protobuf messages on the caller's stack for one event | Rate | 5.4–6.1 µs against 5.3–6.0 in `BenchmarkConcurrentAppends`. |
| A timer slack of 1 µs, so that idle threads steal a woken goroutine sooner | Rate | Loaded: 317,000–343,000/s against 311,000–336,000. |
| The client's sender yields only before a batch of under 16; a trace showed it yielding 23% of the time | Rate | Loaded: 425,000–444,000/s against 447,000–461,000. |

Wrong guess: with a faster apply goroutine the rate would rise in proportion. No stage is saturated now. In an execution trace at
521,000/s the leader's apply goroutine ran 68% of the time, its WAL writer wrote or synced 73%, and its receiving goroutine ran 51%.
Appends move through these in bursts of about 450, and most wake-ups between them took 50 to 200 µs. Of 9.1 ms with 4,096 in flight, loaded:

| Client queue | gRPC, both ways, with the receiving goroutines | Waiting for an entry | Commit and the apply queue | Apply | Waking the caller |
| --- | --- | --- | --- | --- | --- |
| 0.4 | 2.4 | 0.4 | 4.0 | 0.6 | 1.3 |

So the rate is the count in flight divided by a latency that every stage adds to, and the p99 limit bounds that count.

## Result

Both targets are missed with one client on one disk. The idle rows are from two series. The third round of the second met a
contended host and is given in parentheses. Its rows include the cheaper commit path, and all but one still had entries of 128 KiB.

| Idle; in flight | Appends/s | p99, ms | CPU |
| --- | --- | --- | --- |
| Before; 4,096 | 249,000, 381,000, 363,000 | 43.8, 19.3, 18.8 | 38.6, 27.0, 28.0 |
| Up to the parallel waking of callers; 4,096 | 319,000, 419,000, 429,000 | 23.2, 20.9, 17.5 | 22.0, 20.7, 20.6 |
| Second series: the same; 5,120 | 427,000, 498,000 (464,000) | 28.3, 20.1 (23.2) | 22.4, 18.6 (19.0) |
| **All changes; 5,120** | **509,000, 507,000** (479,000) | 18.4, 18.3 (19.6) | **18.5, 18.1** (18.9) |
| Three clients | 546,000, 562,000 (376,000) | 19.1, 19.5 (28.9) | 20.6, 20.0 (22.2) |
| On tmpfs, so not durable | 598,000, 577,000 (400,000) | 15.6, 17.0 (26.8) | 18.5, 18.7 (20.9) |

Inputs on which nothing was tuned, loaded, 4,096 in flight, one run each. The later commit also has the other changes of that time.

| | Appends/s before; after | CPU before; after |
| --- | --- | --- |
| `--streams 1 --unconditional` | 336,000; 496,000 | 25.4; 16.0 |
| `--streams 2000000 --skew 0`, mostly new streams | 215,000; 227,000 | 44.2; 39.7 |
| `--incompressible --payload-bytes 1024` | 154,000; 174,000 | 55.6; 47.3 |
| `--node-cores 4` | 352,000; 389,000 | 23.8; 20.1 |

## The remaining profile and the roofline

µs per append, loaded and under `perf`, where the total was 21. The floor is an estimate of what the formats and the
hardware require; only that of SHA-256 is measured.

| Component | Five nodes before | Leader | One follower | Five nodes | Floor |
| --- | --- | --- | --- | --- | --- |
| Apply: decoding, lookups, rows, memtable, outcomes | 8.3 | 1.53 | 1.25 | 6.5 | 2.5: one copy and about six overlapped cache misses |
| Block encoder and segment writes | 6.7 | 0.70 | 0.68 | 3.4 | 1.5 |
| SHA-256 of 340 B at 1.4 GB/s | 1.4 | 0.24 | 0.24 | 1.2 | 1.2 |
| WAL | 3.3 | 0.45 | 0.49 | 2.4 | 1.0 |
| Raft messages | 3.3 | 1.09 | 0.31 | 2.3 | 1.2: TCP in the kernel |
| gRPC, validation and proposing | 3.0 | 1.87 | | 1.9 | 0.8 |
| Scheduler and thread wake-ups | 3.0 | 0.79 | 0.22 | 1.7 | 0.5 |
| Garbage collection | 1.0 | 0.29 | 0.12 | 0.8 | |
| Index flushes and merges | 0.6 | 0.14 | 0.14 | 0.7 | 0.4 |
| Other | 0.6 | 0.30 | 0.04 | 0.5 | |

The floors add up to 9.1, so 9.4 needs every component at its floor at once. A follower takes 3.5 µs, and the target leaves
about 1.4. Only followers that neither evaluate, index nor encode could get there, and those could not serve reads or take over at once.

The limits of the rate are 900,000/s for the disk, about 770,000/s for the apply goroutine and about 950,000/s for one
client's receiving goroutine. The result is two thirds of the lowest.
