# The merge log

## Problem

The merged replay needs one integer cursor that means the same on every node, forever. Headquarters commits up to 20
watermark entries per second, each advancing up to 40 origins or more: 630 million entries a year. Memory, restart time
and snapshots must not grow with that, and a filtered replay must not walk it.

## Options

| Option | Verdict |
| --- | --- |
| A slice of runs in memory, saved in checkpoints | Not built. 800 runs/s at 24 B are 1.7 GB a day. |
| A file of fixed-size records | Not built. Binary search is trivial, but checksums, torn writes, transfer and repair would be written a second time. |
| An event log, every record with the positions of all origins | Measured: frame size 1 below. |
| An event log of deltas, with all positions in every Nth record | Chosen. |

A cursor is the sum of the merged event counts of all sources. Each count only grows, so the same binary search over
the full records answers both "where is cursor c" and "which cursor has event n of origin o". Own events get no record:
they are a run at the start of the next watermark's record, or implicit after the last.

`BenchmarkSeek` in `internal/store/mergelog`: one day of records (1.7 million, 40 origins each), random cursors, one
run each on a heavily loaded machine (load average 100 on 32 cores).

| Records per frame | Bytes per record | Cold seek |
| --- | --- | --- |
| 1 | 195 | 1.9 ms |
| 64 | 63 | 1.0 ms |
| 512 | 60 | 1.5 ms |

64 has nearly all of the saving, 109 MB a day at peak. Larger frames cost more to decode than they save in probes. To
repeat the comparison, change `recordsPerFrame`. The search decides the frame number bit by bit instead of halving the
range: midpoints would move with every new record and miss the block cache.

## Filtered replay

Walking the runs and asking each for matches costs time in proportion to the history. Instead each origin finds its next
match in its own index, the merge log turns that position into a cursor, and a heap picks the lowest. An unfiltered page
is the same algorithm on a window of exactly one page, so each origin is read once per page and not once per run.

`BenchmarkMergedReplay` in `internal/store/machine`: 40 origins in runs of 37 events, 1.48 million events, in process,
one run on a loaded machine (load average 30).

| Filter | Matches | Time |
| --- | --- | --- |
| none | 1,480,001 | 593 ms (2.5 million events/s) |
| one stream | 3,700 | 3.7 ms |
| a rare type | 41 | 8.3 ms |

## Reading a mirror safely

Mirrored bytes arrive outside the Raft log, so a node can hold bytes that were never committed. A prefix is readable
only once the local chain hash equals a committed watermark. Storing the hashes in the merge log would add 32
incompressible bytes to each run of 1.5 bytes. But with the latest watermark alone, a node that is always slightly
behind could never verify anything. So each node keeps up to 32 earlier watermarks per origin in memory, and drops every
second one when the list is full. The price: a node that was rebuilt from a snapshot can read nothing of a mirror until it
has reached the snapshot's watermark.
