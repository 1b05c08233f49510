# Bytes per event, and the memory of ID filters

An event took 41.3 B on each node, against a target of 24. And all ID filters were resident, so a node with 2 GiB would have
run out of memory at about 1 billion events. Times are from a **loaded** machine (load average 20 to 40 on 32 vCPUs), with
files on tmpfs unless stated. Compared variants ran at the same time, three times.

## Where the bytes go

One node after `realmlog bench replay --events 5000000`, as in `make bench-peers`. The last 6% of the events are in the
memtable, and have no index on disk. The columns of the header were compressed one by one.

| Bytes per event | Before | After | Entropy |
| --- | --- | --- | --- |
| Event ID, 128 random bits | 16.04 | 16.04 | 16.00 |
| Six uniform measurements | 7.79 | 7.79 | 7.31 |
| `measured_at` | 1.38 | 1.38 | 0.58 |
| Sensor, zone and firmware in the data, which follow from the stream | 1.50 | 1.50 | 0 |
| Template text and empty metadata, stored in each block | 0.47 | 0.47 | 0 |
| Stream names and references | 1.56 | 1.56 | 1.16 |
| First version of each stream in a block | 0.84 | 0.84 | 0 |
| Commit times, flags, types | 0.03 | 0.03 | 0.02 |
| Block frames, segment indexes, tail | 0.23 | 0.23 | 0 |
| **Log** | **29.84** | **29.84** | **25.07** |
| ID entries | 7.58 | 3.79 | |
| Fences and block table | 0.03 | 0.03 | |
| ID filter | 1.66 | 1.66 | |
| Posting lists and stream filter | 2.21 | 2.21 | |
| **Total** | **41.33** | **37.55** | |

**The target is below the entropy.** ID, measurements and stream alone are 24.5 B, so no store reaches 24 B with these
events, even without an index. The log is 4.8 B above the floor. Of those, 3.4 B make each block decodable alone, which
cold reads, repair and transfer rely on. A new block format could remove perhaps 2.5 B by deriving numbers from the stream name and
by entropy coding, but costs CPU time on both sides and needs a negotiation with sites that have not upgraded. It was not built.

## ID entries

Sorted hashes share their high bits with their neighbors, and a match is confirmed by decoding a whole block. So an entry needs
neither those bits nor the exact position. The hash keeps its 38 bits: each bit less doubles the blocks that are decoded in vain.

| Entry, in a run of 524,288 events | Bytes |
| --- | --- |
| One word of hash and offset | 8.03 |
| Delta to the previous entry, with the exact offset | 5.11 |
| **Delta, with the index of the block** | **4.02 to 4.09** |
| The same with 25 events per block, and the block table | 5.35 |
| Elias-Fano with the index of the block, calculated | 3.88 |

Deltas in byte-aligned slots come within 0.2 B of Elias-Fano, and decode with one load and one addition.

**Wrong first idea: drop the low 9 bits of the offset.** Blocks of large events are short, so confirming the retry of a 1 MiB event
would read 512 MiB. A run therefore has a table of the real block ends. The flush takes it from the segment indexes, so appends do no
work for it.

The first confirmation decoded a block once per candidate. The model test with forced hash collisions became five times slower,
so candidates are sorted and share the decoding.

Merges now pass whole pages through a tree of branch-free two-way mergers, instead of selecting the smallest input for each entry.

## Deriving the filter instead of storing it

`go test ./internal/log/index -run - -bench IDs -benchtime 60000000x`: one stream, 27 million of the events in small runs.

| | Bytes per event | Flush, ns | All merges, ns | Open, ms | Miss, ns |
| --- | --- | --- | --- | --- | --- |
| Version 1 | 9.67 | 52–68 | 95–116 | 60–69 | 224–254 |
| **Deltas, stored filters** | **5.66** | 55–69 | 72–94 | 65, 67, 174 | 243–280 |
| Deltas, filters of runs up to 8 million events derived by `Open` | 4.88 | 54–72 | 70–86 | 281–349 | 251–280 |
| Deltas, all filters derived | 4.18 | 53–69 | 70–88 | 538–736 | 158–270 |

**Wrong guess: deriving costs 4 ns per key.** It costs 10, which is 2 s per restart at 194 million events, and it reads three times
the bytes. The third row first took 561 ms, because adding a key reads a fresh page before writing it, and so faults twice. New
filters are now touched by a write first.

Deriving only for small runs would have cut the benchmark's figure by 1.66 B, but saves a real node at most 55 MB, and slows every
restart. Deriving in the background would leave the WAL replay after a power loss without filters and with a cold page cache. So
filters stay stored. [experiments/derived-id-filters](../experiments/derived-id-filters/derive-at-open.patch) has both variants.

Not built:

- **A quotient filter that is the run's high bits.** It would save the stored filter, but needs two dependent cache misses per run
  and lookup instead of one, and filter misses are already the largest cost of the index.
- **Rice codes for posting lists.** Counted on the benchmark's runs, the deltas shrink from 1.66 to 1.29 B: 1% of the total. Merges
  would have to decode lists that they now concatenate, on the catch-up path.

## Cost elsewhere

| b7c0a4f and its parent | Before | After |
| --- | --- | --- |
| `BenchmarkApply/zipf`, 20 million events, CPU ns per event | 1,368–1,466 | 1,326–1,425 |
| Its index bytes per event | 13.1 | 9.1 |
| `BenchmarkLog/rebuild`, ns per event | 526–961 | 505–847 |
| `BenchmarkLog/open`, ms | 149–361 | 153–392 |
| `BenchmarkLog/find_event`, the retry of an old event, µs | 225–594 | 264–579 |

All differences in time are within the noise. Each flush and merge of that workload writes 31% fewer bytes.

## A budget for filters

Any filter saves one page read per lookup, so the smallest ones stay resident, and the largest and oldest are evicted. Stream filters
count too, and a lookup skips an unfiltered run that lacks its stream.

Eviction alone degrades badly. Runs stop growing at 34 million events, so 512 MiB would leave 18 unfiltered runs at 1 billion events
and 180 on a full disk of 256 GB. Unfiltered runs are therefore merged twice more, up to 537 million events, and get no filter.
Merging all runs that far would add two rewrites and a 160 MiB filter under construction to nodes that have enough memory.

| `BenchmarkIDs` | Unfiltered runs | Peak memory | Miss, pages cached | Miss, ext4 after dropping the cache | Open |
| --- | --- | --- | --- | --- | --- |
| 1 billion events, 512 MiB, two runs | 3 of 18 | 602–610 MiB | 12 µs | | 0.33–0.42 s |
| 26 million events, 4 MiB, two runs | 3 of 5 | 63 MiB | 6.6–7.1 µs | 180–195 µs | |

The filters of 1 billion events would have taken 1.2 GiB. What remains:

- Fences stay resident: 15 MiB per billion events.
- A damaged page discards its whole run. For 537 million events, that node applies no append for about 4 minutes.
- The page reads of a batch are sequential. Issuing them together would raise the append rate beyond the budget.
- A large merge waits while its inputs exceed half of the free disk space, since it would otherwise fill the disk on each retry.

## The overhead of a 1 MiB event

Such an event is a block by itself, with 165 B besides its data: 81 for the frame, of which 64 are the two chain hashes, 49 for time,
version, stream and type, 19 for the ID, and 16 for lengths. Log positions and versions with more digits add a few bytes. The goal of 32 B is out of
reach for any block that can be verified, because the ID and one hash are 48 B. Omitting the first hash on the wire, which the receiver
knows, would save 0.003% of the bytes for a new transfer version. It was not built.

## The resulting layout

A run is an array of 2 KiB pages. Each page but the last ends with a checksum that also covers its page number, `FIRST`
and the chain hash. Mirrors have only the first and the last section.

| Section | Content |
| --- | --- |
| Posting lists | A B+ tree with the root last, ordered by key and position. A key is `s` and a stream, or `t` and an event type. |
| Block table | The last position of each block of the log within the run, as 8-byte words, 255 to a page. |
| Event IDs | One key per event, ascending: 38 bits of the SipHash-2-4 of the stream's length in one byte, the stream and the canonical ID, then the index of the event's block, in as many bits as the table needs. |
| Fences | The first key of each page of event IDs, as a word with 26 bits for the block. |
| ID filter, stream filter | Split-block Bloom filters with blocks of 64 bytes. A run of more than 50,331,648 events has no ID filter. |
| Footer | An envelope of version 2: the mark at `LAST`; the counts of events, tree pages, streams and stream filter blocks; the common prefix of the streams; the counts of blocks and ID pages; the hash key of 16 bytes, which is also XORed into the mark's hash. |

A page of event IDs has its first key in 8 bytes, then the deltas between keys in slots of one width. The width is the fewest
bytes, at least 4, that hold twice the run's mean delta. A slot with all bits set adds to the next delta, and also pads the page.

Each node draws a random hash key for its own log, so that no client can choose IDs that collide. A run without IDs has a key of zeros.
Runs with IDs but without a key, of version 1 or 2, are rebuilt when the node starts. An earlier release likewise rebuilds the runs that have a key.

A tree entry is a prefix-compressed key, the first position relative to `FIRST`, the first version, and a value. In an
interior page the value is a child's page number. In a leaf it is a **chunk** of a posting list: the event count and
the seal flag, then, unless the positions are consecutive, the distance to the last one and up to 192 bytes of deltas.
