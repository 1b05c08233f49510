# Event ID index: sorted runs against Pebble

## Problem

Event IDs are unique per stream forever, so every append looks up an ID that is almost always absent and then inserts
it, on the apply path of all five nodes. A realm has up to 194 million events and a node has 2 GiB. The goals were about
1 µs of CPU per event for the whole indexed apply path (1.5 µs at 100 million events), 500 MiB, 15 B per event on disk,
and a rebuild at more than 1 million events/s.

All figures come from a 32-vCPU AMD EPYC virtual machine **under heavy unrelated load** (load average 30 to 200), and
from one run unless a range is given. CPU time includes flushes and merges, and is more reliable than the rates.

## The two designs

**Pebble v2** (`experiments/pebbleids`): one key per event made of the hash and the position, no WAL, no compression,
prefix Bloom filters on all levels, a 64 MiB memtable, a 256 MiB cache, and a reused iterator with `SeekPrefixGE`.

**Sorted runs** (`internal/log/index`): a hash table in memory, flushed to a sorted array of 8-byte words, behind a
resident Bloom filter. Runs are merged when the result is four times the largest input, up to 50 million events.

| `go run . -index pebble\|runs`, 30 million keys | Pebble | Sorted runs |
| --- | --- | --- |
| Miss and insert, CPU per key | 21.5 µs | 0.78 µs |
| The same at 2 million keys, three alternating runs | 18.6–21.1 µs | 0.54–0.59 µs |
| Insert only (a rebuild), CPU per key | 7.0 µs | 0.35 µs |
| Insert only, keys/s | 204,000 | 5,150,000 |
| Bytes per key on disk | 16.5 | 9.4 |
| Peak RSS with lookups | 590 MiB | 97 MiB |

An earlier spike on a quiet machine gave Pebble 7.2 µs per insert and 4.1 µs per miss, with all data flushed. Here a
miss costs about 14 µs. The live memtables and the load are the likely reasons; it was not profiled. Either figure
misses the goal tenfold, so sorted runs are the only implementation in the product.

Runs can use facts that a general store cannot: keys are uniform hashes of one size, nothing is updated or deleted,
and a match is confirmed against the log anyway. So 38 bits of hash suffice. They gave 1,612 false candidates in
30 million lookups, each costing the headers and IDs of one block.

## The whole apply path

`go test ./internal/log/index -run - -bench Apply/zipf -benchtime 100000000x` measures the head lookup, the ID miss
and indexing, with 2 million streams and without the event log.

| CPU per event at 100 million events | Zipf | Uniform |
| --- | --- | --- |
| First version | 2.43 µs | 4.58 µs |
| Prefetch loops, and flushing by chunk instead of by event | 1.79 µs | 3.60 µs |
| 14 filter bits per key for runs of up to 8 million events | 1.65 µs | not run |

The load differed between the rows, so the last gain is within the noise.

| Final version | CPU per event | Peak memory | Disk per event | Loading the runs |
| --- | --- | --- | --- | --- |
| Zipf, 5 million, three runs | 1.32–1.41 µs | 207–213 MiB | 13.4 B | 7–9 ms |
| Zipf, 100 million | 1.65 µs | 364 MiB | 12.4 B | 88 ms |
| Zipf, 194 million | 2.16 µs | 490 MiB | 12.2 B | 636 ms |
| Uniform, 20 million | 3.09 µs | 376 MiB | 17.7 B | 31 ms |
| Uniform, 100 million (before the last change) | 3.60 µs | 492 MiB | 14.1 B | 81 ms |

A restart also rebuilds the last memtable from the log: opening took 0.22–0.25 s with 380,000 events in it. A full
rebuild of 3 million events from a real log, IDs included, ran at 1.5–1.8 million events/s on one goroutine, and at
0.9 million at a load average of 200.

**Wrong guess: a branch-free filter test overlaps its cache misses.** It does not. Ten filters cost 0.64 µs per lookup,
probably because too many instructions lie between the loads. A probe of this machine showed 207 ns for a dependent
random load in 128 MiB, and 32 ns each for ten independent ones in a tight loop. Loading one word of each filter and
the memtable's slot in such a loop first cut those misses from 0.81 to 0.38 µs.

**Filters live outside the Go heap.** At 10 bits per key, 194 million events need 231 MiB, which the collector's
headroom would double. They are anonymous mappings with huge pages, used only under the index's mutex, so freeing one
needs no reference count.

**Stalls.** The slowest batch of 64 events took 120–190 ms at first. The suspect was the head cache, whose new table
took all its page faults in one batch. It is now touched gradually before use; the slowest batch was then 36–76 ms, and
a block profile showed the writer waiting 16 ms in all for locks over 100 million events. The run with 194 million
events had one batch of 91 s. The host was short of memory in that period (137 s of full memory pressure stalls), which
is the likely cause, and a later repetition, with sharded hash tables, had no batch above 49 ms.

## What remains

The CPU goals are missed on this loaded machine: 1.3 µs against 1, and 1.65 against 1.5. The largest items in the
profile of the second row are the filter misses (0.32 µs), system calls (0.20 µs) and the head cache's miss (0.17 µs).
Later work on prefetching and on the growth of memtables is in `append-throughput.md`, and on the size of runs and
filters in [index-size.md](index-size.md).
