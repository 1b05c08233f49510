# The archive's identity, gaps, and the tail of the own log

## Problem

Eleven earlier entries each taught the writer to recognize one more kind of wrong store: an empty mount point, stray manifests, an earlier copy, a replica without its
last segment. It inferred the store's condition from four heuristics, and readers learned of a loss from the text of an error. Three faults remained:

- A replica that lacked a segment before its last one went unnoticed. The simulation with a lagging replica showed it at its first seed: position 1 was deleted, unreadable and in no gap.
- A loss was final although the site, without a budget, still had every event. The same held for a placed segment that had lost its three disks.
- A restore point needed every log. A backlog of 5 million events made it 58 s old at an interval of 5 s, and one restore lost 684,458 own events.

**Invariant:** every position is local, archived, or in a committed gap.

## Identity

Raft records a random ID and the sequence of the last manifest. One check, of two requests, precedes each epoch, tail, release and permit.

| Where the ID is | Result |
| --- | --- |
| In the manifest | A node of format 2 could not read it during an upgrade |
| In one object that a repair replaces | The repair of a rehearsal would stop the production realm that shares the prefix |
| In the *name* of an object (chosen) | Only ever created, so no race |

The sequence finds earlier copies, and the ID finds a replaced store that returns with more manifests than its successor. The first point of each epoch is now always written, so a copy is outdated by the next leader at the latest.

No content distinguishes an exact copy, or an empty directory before the first upload, from the archive. Only the mount table does.

| Default | Result |
| --- | --- |
| Require the directory to be a mount point | Breaks `dev` and every ordinary directory |
| Require `archive init` | Breaks every existing setup script, and can be run on the unmounted directory too |
| Remember the mount point in the data directory | Adds nothing: once a leader has seen the mount, the ID does the job |
| The nearest mount point that is mounted or in `/etc/fstab` (chosen) | Needs no setting. A mount unit without an fstab entry needs `archive.mount_point` for its first upload |

## Repair

One procedure replaced the search for lost pages, the reverted catalogs and the adoption of an unrecorded prefix. It lists the segments, and walks the chain hashes back from the recorded end.
A hole above the deleted prefix ends the catalog, so ordinary batches upload the rest. A hole below it is refilled from the longest suffix that any copy supplies, found by bisection, and the remainder is a gap.
Before a gap no hash connects a segment with the log, so it must be in this history's directory or in a page that is connected. That is why a copy from before a restore can stay unused.

The gaps are entries of the catalog page, and Raft has a copy of them. So a restore and `verify --archive` see them without a realm, and a read fails without a request.

A command that required all sites to be connected would never succeed with 3,000 of them. So the leader keeps probing the last block of each gap, and repairs again when a source has it. A site gets no permit across a gap meanwhile.

The `new-archive` object stays, because a store can be declared empty before any realm runs. It is now deleted after use: before, a forgotten one accepted every later loss.

The randomized test found one bug at once. A refilled run starts with an empty page, and the search of a page accepted an entry that starts *after* the position, so the walk never ended.
A second find: the bisection of the merge log probed frames in a gap, which hid the surviving archived records after it.

## A mirror that must skip

If the realm and its archive are both lost, a site's floor can be beyond the restored watermark. A transfer message for the gap was the first design. It would let a site move a watermark without bytes, at any time, and each of the three
receivers would have to agree. Instead the operator's repair commits one command that advances the watermark, releases the mirror up to there and records the gap. Nodes already skip a released prefix, and the transfer then starts
from an ordinary anchor, also with a site of format 2. The incomplete block at the old watermark was lost at first, and is [now archived](bug-gap-takes-earlier-events.md).

## A new site and a gap in the log of headquarters

A new filtered copy has placeholders that do not depend on the hidden events, and the checkpoint keeps jobs, exports and `$realm` whole. So the sender passes a gap with the checkpoint alone, and the protocol is unchanged.
The first attempt loaded the kept events when the index search failed. On real processes a file of the index had outlasted the dropped blocks, so the search succeeded and the read failed.

If an exported stream has lost events, the transfer still fails, now with its name. A filtered copy accepts only the next version of a stream, so it would drop all later events of that stream, and a replay at the site would omit them silently.
Ending that needs an absent range in the copy, as the skip of a mirror has, and a way to send the kept streams across it. That is not built.

### A backfill

A backfill searched from position 1, so any gap stopped it: a restored site stayed without its exports, and no export could be added to any site. It now searches around the gap and takes the kept events from the checkpoint,
on the same condition as a new site. Its rows have the same chain hash as with the archive, so neither the protocol nor the selection changed. A gap beyond the checkpoint, as in a relay's mirror, is refused: an empty checkpoint would have proved that nothing was lost.

### Designs for a stream with lost events

The last was [built later](tombstones-in-filtered-copies.md).

| Design | Obstacle |
| --- | --- |
| The selection omits such streams | An unfiltered replay at the site silently omits their later events |
| The site refuses each replay that may select them | The merged replay of that site fails forever |
| A marker row for the gap, and a tombstone row for each lost version | The most promising: the versions stay contiguous, and the rows fit into the gap. Stream reads, replays, exported blocks, fingerprints and the site's checkpoint must all recognize them, and a request must say that the site's realm has format 3 |

A copy that ends within the gap needs more: its placeholders have the commit times of the lost events, so a sender that invents them differs from one that reads a refilled gap.

## Tail

| Design | Age of the own log during a backlog |
| --- | --- |
| A point with truncated mirrors | Not possible: the merged order refers to the whole backlog |
| The own log first, and batches limited in time | One segment of a million events takes up to 14 s under load |
| A second writer with its own manifests | The interval, but it uploads the own segments twice and needs a fence |
| Self-describing objects from a goroutine of their own (chosen) | The interval. With a backlog of 8 million events and an interval of 1 s, a restore lost 0.3 s instead of 4.2 s |

A tail object has only committed blocks, and its key determines them, so a former leader's object is harmless. It costs one more upload of the own log, and three requests per interval with own events.

## Stalls and old replicas

A system call on a hard NFS mount cannot be canceled. Each one now runs in one of 128 goroutines, and the caller returns at its deadline. A read uses a private buffer, because the call may complete later.

A replica that keeps deleted objects made each commit list every manifest. A commit now lists at most three keys, and the search for the latest manifest doubles and bisects: under 12 pages for 50,001 manifests.
Pieces are probed by key, and a cleanup stops after a minute. Skipping the download of each uploaded piece would halve the traffic, but a directory has no checksum on write; the manual states the cost instead.

## Behavior in rare cases

- A site or standby whose copy ends within a gap refills nothing, because the chain hash at the end of the gap must match. It keeps that copy. No realm deletes its copy of a gap.
- Lists show a taint or backfill for a site with an empty `state` if it is within a gap. The want of a filtered site for a partition with lost events fails, if the site has never had it.
- A consumer that has not used an optional input within a gap omits it after 10 s without an answer of the site, and is stale once that answers.
- `restore_point_age_seconds` and `mirrors_archive_age_seconds` restart at 0 on a new leader. A backlog raises only the latter.
