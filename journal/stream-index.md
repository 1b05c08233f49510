# Stream and type index

## Problem

Reads need the positions of a stream, of a stream prefix and of an event type, and appends need a stream's last
version. Headquarters indexes 40 to 199 mirrors at millions of events per second in 2 GiB. An earlier spike measured
3.8 µs of CPU per event for one Pebble key per event, and 0.55 µs for one posting list per stream and span in Pebble.

All figures come from a 32-vCPU virtual machine **under heavy unrelated load** (load average 30 to 200).

## Decisions

**The same runs as for event IDs** (see [event-id-index.md](event-id-index.md)). A run covers a span of positions, so a
merge concatenates posting lists without decoding them, and a range read opens only the runs that it overlaps.

**No manifest.** A run records the chain hash at its last position and is valid exactly if the log has that hash. Any
span without a valid run is a gap, which maintenance or the first query that needs it rebuilds. A crash, a truncation,
a rolled-back disk, a damaged page and a file of another history all take this one path. The cost: one damaged page
discards its whole run, up to 50 million events, and queries that need it wait for the rebuild.

**Posting lists are chunks in one B+ tree.** A long list is many entries of at most 192 bytes of deltas, ordered by
position and thus by version. A separate skip table per list was considered; chunks need no second structure. Finding
1,000 positions from a random version of a stream with 100 million versions takes 0.14 ms (`BenchmarkHotStream`).

**Readers hold no reference to a run.** A query that loses its file to a merge starts again, as it does after damage.

**Skip entries in the memtable.** The first draft only linked each event to its stream's previous one. WAL replay asks
for heads at positions below the end, which would have been quadratic for a hot stream. Every 32nd event is now listed.

**A head cache outside the Go heap** holds full names in 512-byte buckets. A table of hashes would be smaller, but a
collision would give a wrong version.

## Mirror indexing

`go test ./internal/log/index -run - -bench Mirrors -benchtime 200000000x`, 50,000 streams per mirror, index alone:

| | CPU per event | Peak memory | Disk per event | Runs |
| --- | --- | --- | --- | --- |
| 40 × 2.5 million, first version | 467 ns | 321 MiB | 2.7 B | 176 |
| The same with prefetch loops and flushing by chunk | 249 ns | 348 MiB | 2.7 B | 176 |
| 40 × 5 million | 279 ns | 335 MiB | 2.5 B | 198 |
| 199 × 5 million | 435 ns | 353 MiB | 2.4 B | 1,158 |

Half of the first version was three dependent cache misses per name: slot, offset, bytes. They now run in stages for
64 events at a time. Through `AppendBlock` on a real log, indexing adds 0.31–0.46 µs of wall time per event
(`BenchmarkLog/mirror` minus `mirror_without_index`); about 0.12 µs of it reads the block back and decodes its headers.

## Reads

`go test ./internal/log/indexedlog -run - -bench Log`, 3 million sensor events, up to eight goroutines per read. Ranges span
runs at load averages from about 30 to 200.

| Read | Time |
| --- | --- |
| 10,000 events, unfiltered | 2.0–7.0 ms |
| 10,000 events, prefix of 10,000 streams with most of the events | 11.2–11.5 ms |
| 1,000 events, prefix of 10,000 cold streams | 5.6–16 ms |
| A prefix without matches, over 1.5 to 3 million events | 0.25–0.32 ms |
| A filtered poll of the last ten events | 0.6–1.2 µs |
| A stream with about one event in ten blocks | 15–44 µs per event |

Neither posting lists nor header scans suit every prefix, so a search switches between them (`internal/log/indexedlog/search.go`).
Three first attempts were wrong:

- A broad prefix merged 2,048 hot lists before giving up: 21.8 ms per page. It now gives up once matches are dense.
- The memtable compared the prefix for every event: 5.5 ms without a match. It now tests each name once for long ranges.
- Scanning headers down to one match in 32, in samples of a whole page, made 137 block reads where 12 blocks had the
  prefix. The ratio is now 8, and the sample grows with the matches.

## Checks

Four planted bugs: no chain hash comparison at open, no page number and salt in the checksum, no stream comparison for
an ID match, and caching a head that an append has overtaken. The tests caught the first three. The fourth survived,
because the merge in its test made the reader start again; the test now also runs without a merge and catches it.
