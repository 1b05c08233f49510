# Append throughput

## Problem

One realm should take 300,000 single-event appends/s through one Go client, at a p99 of 20 ms and 30 CPU-s per million
over five nodes. The baseline had 170,000–229,000/s at a p99 of 40–60 ms. Its leader's apply goroutine was 93% busy, at
4.3 µs per append.

*Idle* figures are from a 32-vCPU virtual machine that ran nothing else, with five nodes on one disk: three runs of
2.5 to 4 s of `realmlog bench append`. *Loaded* figures are from a like machine at a load average of 25 to 300.

## Roofline

| Resource | Per append | Limit |
| --- | --- | --- |
| One disk for five WALs, 1.4 GiB/s | 5 × 330 B | 900,000/s |
| The apply goroutine, if it only copied, hashed and had three overlapped cache misses | about 0.6 µs | 1.6 million/s |
| The apply goroutine as it is now | 1.75–2.1 µs | about 500,000/s |
| One client's receiving goroutine on the leader | about 1.7 µs | about 600,000/s |

## The serial stage

`BenchmarkApply`, 256 appends per entry, 2 million appends, one run of each side by side, loaded. Each row adds one change.

| | CPU on the apply goroutine, µs | Wall, µs |
| --- | --- | --- |
| Baseline | 2.95 | 3.55 |
| Full blocks are encoded by another goroutine | 2.47 | 3.18 |
| Heads and IDs of 32 appends are looked up together; the batch maps IDs only for repeated streams | 1.75 | 2.45 |

Together, idle, with 4,096 in flight: 170,000–229,000/s became 311,000–330,000/s, and 29–42 CPU-s per million became
27–28. The p99 was still 34–38 ms.

- Wrong guess: moving the encoder would save all of its 0.9 µs. It saved 0.5 in this benchmark.
- Encoding in parallel within `Append` was rejected on paper. It needs no pending state, but helps only batches of several blocks.
- Go has no prefetch intrinsic, so `internal/base/prefetch` has one in assembly. It replaced most of the loops of dummy loads.
  Its gain was not measured apart from the batching.

## Overlapping the stages

With 2,048 in flight the rate was only 175,000–250,000/s, and no stage was saturated. An entry of 256 KiB is 800
appends, so there were under three units of work for five stages.

| Idle, 2,048 in flight | Appends/s | CPU-s per million |
| --- | --- | --- |
| Entries wait up to 256 KiB; one apply takes up to 1 MiB | 175,000, 234,000, 250,000 | 42.1, 29.3, 26.8 |
| One apply takes 64 KiB | 237,000, 219,000, 248,000 | 29.5, 31.1, 28.1 |
| Both are 64 KiB | 266,000, 275,000, 303,000 | 32.5, 32.4, 30.0 |
| The first row with `GOGC=400` | 191,000, 245,000, 248,000 | 39.4, 28.3, 27.7 |
| The first row with `O_DIRECT` for the WAL | 219,000, 240,000, 245,000 | 30.3, 27.8, 27.3 |

Small entries cost CPU time. After all other changes 128 KiB was chosen, from these alternating idle runs. That machine was
slower than the one under "Result".

| Entries; in flight | Appends/s | p99, ms | CPU-s per million |
| --- | --- | --- | --- |
| 64 KiB; 3,072 | 276,000–328,000 | 15.6–34.1 | 32.1–38.1 |
| **128 KiB; 3,072** | 321,000–345,000 | 15.4–17.2 | 28.7–30.5 |
| 64 KiB; 4,096 | 323,000–333,000 | 21.0–22.4 | 32.6–33.5 |
| 128 KiB; 4,096 | 348,000–378,000 | 18.9–21.0 | 28.2–30.0 |

## The tail

Wrong guess: garbage collection. A trace showed pauses of at most 0.6 ms, and `GOGC=400` left the p99 alone. Logging each
operation above 6 ms on all five nodes found three stalls. Each strikes all replicas at once, because they reach the same
thresholds at the same event, so a majority hides none of them.

| Stall | Length | Remedy | Afterwards |
| --- | --- | --- | --- |
| Zeroing a WAL file | 20–30 ms | See `append-latency.md` | Remains at peak rate until the first checkpoint |
| A checkpoint syncs 6 MB of blocks, and the WAL's sync queues behind it | 10–30 ms | Writeback starts at each 256 KiB | None above 8 ms |
| A memtable's hash table doubles | 21–47 ms | 64 shards that double at different loads | At most 10 ms |

The last two took the p99 with 2,048 in flight from 18.7–27.4 to 11.1–12.0 ms, idle. Sizing a table from its
predecessor was rejected on paper: its page faults would still fall within a few thousand events.

## Result

| Idle, one client, entries of 64 KiB | Appends/s | p99, ms | CPU-s per million |
| --- | --- | --- | --- |
| 1,024 in flight | 214,000–232,000 | 8.1–8.8 | 30.9–33.2 |
| 2,048 | 305,000–327,000 | 11.1–12.0 | 28.7–31.4 |
| 3,072 | 332,000–363,000 | 15.0–16.5 | 29.1–31.4 |
| 3,072, `--node-cores 4` | 322,000–344,000 | 15.1–16.3 | 28.2–30.4 |
| 4,096 | 349,000–386,000 | 17.8–21.8 | 28.1–30.9 |

The remaining profile is flat: 16% thread wake-ups and switches, about a fifth block encoding, 5% prefetches, 4% SHA-256
and 3% copies. Not tried: hashing or indexing on a further goroutine, and followers that copy the leader's encoded blocks.
[The cost of an append](append-cost.md) continues from here.

## A large realm

100 million events in 2 million streams, `--node-cores 4`, `GOMEMLIMIT=1GiB` (the default for 2 GiB), loaded, one run each.
No cgroup enforced the limits.

| | Appends/s | CPU-s per million | Peak RSS |
| --- | --- | --- | --- |
| Empty, in the same 20 s | 205,000 | 36.1 | 529 MiB |
| 100 million events | 216,000 | 36.9 | 661 MiB |

The host limited both rates, so the CPU time is the better evidence.

`realmlog bench restart` at that size, at a load average of about 250: a killed node was ready in 2.9 s with 341 MiB, and
the whole realm in 1.2 s. An empty node rebuilt 823,000 events/s with 430 MiB, at 1.8 times a live p99 that the host had
already raised to 76 ms. A fifth of the rebuilding goroutine's time went to the head cache, which is now left empty.
With that change and 4 million events, idle, the rate was 1.20–1.40 million/s, but the live p99 rose 2.7 to 4.2 times,
which misses the goal of 2. The rebuild is not paced, and here it shares one disk with all WALs.

## Overload

Nodes with `--node-cores 1`, because the load generator cannot send twice the capacity of larger ones. Three defects:

| Defect | Symptom | Remedy |
| --- | --- | --- |
| A node admitted 65,536 appends, one gRPC stream 32,768, and the client queued 64 MiB | Seconds of latency, no refusal | A node admits 16,384, and a client queues 32,768 |
| The client's 20 ms check for canceled calls could overlap itself, under the mutex of its sender and receiver | Found by reading, after a run with 100,000 callers nearly stopped; that host was also out of memory | One check at a time, less often for a long backlog |
| 100,000 callers retried every 5 to 250 ms, and starved the client's sender | 196 and 10,000 appends/s where 59,000 were possible, loaded | 1,024 calls retry and the others are queued: 36,800/s beside a closed loop with 38,400/s |

Idle, with 220,000/s offered:

| | Appends/s | Share of the closed loop |
| --- | --- | --- |
| Closed loop | 80,000, 127,000, 120,000 | |
| Refusals are final | 86,000, 114,000, 105,000 | 107%, 90%, 87% |
| The client retries | 85,000, 94,000, 105,000 | 106%, 74%, 87% |

No run had an election. Accepted appends took up to about 0.7 s, including up to 0.5 s by which the generator was late.
