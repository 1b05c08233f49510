# The archive

**Problem.** Nothing was deleted, so at 30,000 events/s the 8 TB of a headquarters node last 90 days. Five years are 160 TB in 9 million
segments. The Raft state, the manifest and memory must not grow with that count, and a quiet log must be archived within minutes.

## Two kinds of objects

Uploading each log every minute gives 60,000 small objects a day. Compacting them deletes objects that a lagging node, a backup or a restored
history may still name. So there are *segments*, which are never deleted, and *pieces* for the rest of a log, which only a restore reads. Nodes
delete only what is in segments. A new piece replaces those that are not over twice as long: a simulated day of 5 events a minute never had more than 6 objects.

## The catalog

| Option (reasoned, only the last was built) | Outcome |
| --- | --- |
| A list in the Raft state | 2 GB after five years. |
| The bucket's listing | A former leader's uploads appear in it, and a directory has no ordered seek. |
| A tree with its root in the Raft state | About 1 MB for 200 logs, in every command. |
| One immutable page per segment, which refers to earlier pages | Chosen. Under 200 bytes per log, and at most 3 requests for 215,000 segments. Old roots stay valid, so a restored history shares its parent's. |

Without more, a read of an absent stream asks every segment. Bloom filters per segment still cost a request each. Stream tables list, for each
stream, the runs of segments that have it; a binary search finds a version within a run. They are merged once that costs under 1/8 of the data since, and are
only hints: a reader without one asks each segment, and the writer rebuilds it.

The last event of an archived stream took 4 or 5 requests, and 7 from an empty cache. An interior index page has more than the 128 children that
were read with it. With 256 it takes 3 or 4, and 6 from an empty cache.

## Fencing

A writer commits by creating manifest N+1 with `If-None-Match: *`. Amazon's documentation gives 412 for an existing key and 409 for a race, and says
that a listing shows every completed write; several other pages deny the latter. Old manifests are deleted, so a long-paused writer can succeed in
creating one. It therefore lists the manifests afterwards. With stale listings that check fails, which stops uploads and deletion.

After any error the writer starts a new epoch, which decides every unknown outcome. An orphan is an object of an earlier epoch whose sequence is at or after the next epoch's start.

**A wrong design that would have lost data.** Epochs were first named by their sequence alone. After someone deletes a damaged manifest, or copies a bucket without
its manifests, numbers repeat, and the cleanup took committed segments for orphans. A test showed it. Epochs now have a random ID, and a writer
that finds the manifest behind the Raft state continues from the latter and forgets the earlier epochs.

## Deletion

Treating every archived range as optional was simpler, but a node that is down for an hour would then never copy that hour, and rolling rebuilds
would empty the disks without a budget. Instead a command *releases* a prefix, which trims the mirror's placement. Repair, rebuild and relocation needed no change.

An age from commit times or the realm clock follows a wrong step after five minutes. The age is a replicated sum of monotonic time instead.

Three reads of old data would have stopped links and local reads during an outage of the store: a mirror's `$realm` events, the merged index of
each restore and fork, and the first probes of the search for a merge record. The first two are now in the Raft state, and the search skips deleted frames.

## Replay

One node, versitygw behind a proxy that adds 30 ms, on a host with a load of 40 to 80 on 32 cores. Each replay follows a restart. Millions of events/s:

| Read-ahead | Merged, local | Merged, archive |
| --- | --- | --- |
| 16 times the read; the next segment after its tail (12 million events) | 19.4, 20.9, 17.6 | 5.7, 5.8, 5.1 |
| 64 times the read, within a share of the cache; the next segment at once (24 million) | 17.2, 15.9, 20.2 | 13.5, 8.7, 11.3 |

The guess that 16 chunks were in flight was wrong: a long replay reads 512 KiB, not 1 MiB. The list of requests also showed two idle round trips at each segment's end.
The second row also interleaves the sites, so the rows differ in more than the read-ahead; one site alone rose from 4.6 (3 million events) to 7.1–9.4 (6 million).
About 0.2 s at the start are sequential requests for the catalog, the first tail and the first pages.
The store itself gave 800 MB/s, or 26 million events/s. The rest of the gap is not profiled. A run with 48 million events reached its time limit at a host load of 210, after one
pair: 4.0 against 6.4 million events/s for one site.

The client kept 16 idle connections for up to 64 requests, and the test's proxy 2. Both now keep 256; the gain of that alone is not measured.
With 48 million events and 500 appends/s, at a host load of about 300, until the run's time limit:

| Replay | Local | Archive | Append p99, local, ms | Append p99, archive, ms |
| --- | --- | --- | --- | --- |
| One site | 6.3, 4.6, 4.6 | 4.1, 3.3, 3.2 | 19, 35, 28 | 29, 62, 47 |
| Merged | 5.8, 5.4 | 3.7, 4.3 | 21, 26 | 50, 39 |

The p99 was 5 to 10 ms before each replay. The appends, the consumer and the proxy share one process, so part of the rise may be its own.

## A lost catalog page

A page is the only way to up to all earlier segments. Each segment's object now ends with a copy of its page, from which a reader rebuilds a missing or damaged one.

## The client library

The race detector showed minio-go rewinding an upload's body for a retry while the transport was still sending it, after an early 503. Uploads now retry outside the library, each with a new reader.
