# The latest event of each stream

## Problem

The latest readings of 20,000 sensors took 30 s, as a listing and one read per stream.

## Design

An index already has each stream's positions in the order of names. So one pass over each span, newest first, merges names with their last positions, and the page then decodes each
block once. A placed segment answers the same query in one request. Archived streams, deleted prefixes and realms before format 3 use one index query per stream instead; that path is not timed.

A table of last events would need no decoding, but every append would write it. It was not built.

## Measurements

```sh
go test ./test/kafka -run '^$' -bench Readers/latest -benchtime 1x -corpus retail-orders.jsonl -sites 40 -site-events 150000 -site-streams 50000
```

Five nodes of 8 cores on one host of 32, with data in memory, through the Go client. Traffic over streams has a Zipf distribution, and every event is verified. Three alternating runs.

| Streams | Target | 4 goroutines per range | 7, and more ranges at once |
| --- | --- | --- | --- |
| 20,000, in 8 sites of 150,000 events | 100 ms | 66 to 115 ms | 59 to 72 ms |
| 20,000, in 8 placed sites of 1.5 million events | 100 ms | 229 to 300 ms | not measured |
| 2 million, in 40 sites of 150,000 events | 5 s | 5.5 to 5.6 s | 5.2 to 5.5 s |

The two changes were measured only together. The guess that the merge of the indexes would dominate was wrong: four fifths of the node's CPU time decodes blocks,
because the last events of quiet streams lie in different ones. So the time grows with the length of the log over which they are scattered.
