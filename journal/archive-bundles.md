# Archive requests with thousands of sites

## Problem

Each restore point uploaded one piece for each changed log: a create, a read-back, a check before the commit, and later a delete.
At one point a minute that is about 6,400 requests per site and day, so 19 million for 3,000 sites. The target is 300,000.
With three concurrent uploads and 30 ms per request, a round would also take 90 s, which is longer than its interval.

## Method

`go test ./internal/log/archive -run '^$' -bench RequestsOfAFleet -benchtime 1x`: 100 logs at 50 events/s for 140 rounds, in which each
fills one segment. It counts the requests of the writer and its cleanup on a store in memory, and the block bytes that it copies. The counts do not depend on the host.

## Options

A piece is rewritten once *ratio* times its events follow it. The release rewrote a piece unless it was over twice as long as the new one, which is near ratio 1.

| Ratio | Copied bytes per event | Requests per site and day, single pieces | With bundles |
| --- | --- | --- | --- |
| 1 | 208 | 6,327 | 333 |
| **2** | 170 | 6,369 | **316** |
| 3 | 167 | 6,517 | 315 |

- **Bundles** give the factor of 20. The pieces of a round are concatenated into objects of two segments' size, and a manifest entry has an offset.
  Pieces were already temporary and no node deletes on the strength of one, so no rule about last copies changed. A lost bundle is uploaded again for all its logs.
- **The ratio** saves 18% of the bytes, and few requests. I expected more from ratio 3, but it gains nothing over 2, and a quiet log then has more objects than its test allows.
- Up to eight changed logs keep single pieces, whose keys name their log. The simulation bundles from two logs on, so that its faults meet bundles.

## What stands in the way of 300,000

This is an estimate from the counts above, not a run at full size. The fixed requests of a round are about a third of the 316, and do not grow with the sites.
That leaves about 600,000 a day for 2,970 small sites. The 30 large sites fill about 35,000 segments a day, and each takes 11 requests: the segment, its catalog
page and its stream table are each created, read back and checked, and the previous table is read and deleted. So the chain needs **about a million requests a day**, before any deletion.

- A segment, its page and its table could be one object, and segments of busy logs could have 64 MiB. Both change what retention and repair rely on.
- The leader still uploads everything, and fetches placed mirrors from their nodes. Uploads by the primaries were not built.
- A site's deletion permit for a position in a piece loads the whole manifest, which has several MB with 3,000 logs.

## Why the writer did not keep up

At [full size](three-thousand-sites.md#live-load-at-the-full-size) it made 6 requests in 125 s. Before its first request, a round read the lineage of each mirror from its holders, one mirror after another:
120 calls for 40 mirrors in `archived_upload_test.go`, so at least 9,000 in series for 3,000. It then read the logs three at a time, with several round trips each.
That explains the silence by counts; the run itself had no trace.

- The lineages take one call per node, 5 in that test. The incarnations are read only if the last restore point lacks one, 32 mirrors at a time.
- 16 logs are read at once. Memory is reserved by size instead of by log, so segments and bundles keep their limit and small pieces share it.
- The checks that objects exist, before a commit and in each cleanup, use one listing per 1,000 objects instead of a read for each. A cleanup deletes 100 objects per request.

The benchmark above now makes **210 requests per site and day** instead of 316. A segment takes 7 requests instead of 11, and a bundle 2 instead of 4.
For the chain that is an estimate of **about 730,000 a day, which still misses 300,000**: 77,000 segments, 58,000 bundles and 25,000 fixed requests, before any deletion.

Segments of 50 MB with bundles of 128 MB would give about 280,000, by the same estimate. That was not built. An upload would need 300 to 400 MB, which is all that a leader has for uploads,
so it would upload one segment at a time. Each node would also keep three times as many bytes that it cannot delete yet.
