# Forks and restore

## Problem

A site that loses all disks must come back from the mirror at headquarters and ship again. A site that comes back with
any other history must not be spliced onto the mirror, and an operator must then be able to go on without losing either
history or any merged cursor.

Position 1 of a log is a `RealmCreated` event with a random ID, and each restore appends `RealmRestored`. So the chain
hash alone identifies realm and incarnation, and a fork is always a hash mismatch.

## The fence

Nodes at headquarters hold bytes beyond the watermark. If a site is restored to the watermark and such bytes are
committed a moment later, the restore has forked by itself. Three designs were considered; only the last was built.

1. *Freeze the watermark until the new incarnation connects.* Headquarters cannot tell which bytes after the fence are
   new, and a peer that has not applied the fence hands the old ones back.
2. *Refuse sources by incarnation ID.* Needed, but not enough, for the same reason: copies between peers carry no ID.
3. *Headquarters writes the `RealmRestored` event itself.* The fence command has everything in that event. Each node
   truncates its mirror to the fence and appends it, and an ordinary watermark commits it. Old bytes now fail the
   ordinary chain check, and the restore is a plain copy of the mirror. A generation number voids reports and watermarks
   that were in flight. Design 2 remains only to keep a returning old incarnation from raising a fork alarm.

## Going on after a fork

The old mirror is renamed, not moved or copied: the merge log refers to histories by number, so no cursor changes. The
new history gets a new number and directory.

The hard part is the shared prefix, which must not enter the merged order twice. The first version took it from the two
lists of incarnations. That is exact after a restore, and the prefix is copied locally instead of over the uplink. It
misses a common case: all of a site's disks rolled back to an earlier image. That forks *within* one incarnation, and
the whole history would have been merged again. Now, while a new history only repeats its archive, the proposer of each
watermark finds the shared prefix by binary search over the chain hashes and puts it in the command. The incarnations
only save bandwidth.

Not solved here: a consumer that saved a position or version of that origin is not told that it now refers to another
history. Only waiting reads fail. Detecting it would need the incarnation in the cursor. [Read generations](read-generations.md) continues from here.

## Restore is a snapshot

One node writes the backup into its logs and founds the realm with a manifest. The others install that like any Raft
snapshot. A backup file is a manifest and the stored blocks verbatim, so a backup compresses almost nothing and a
restore from a mirror is the same stream through a pipe. An offline tool that writes data directories was rejected:
it needs a shell on each node, and a second way to create Raft state.

5 million sensor events (140 MB), five nodes, real processes on a heavily loaded machine (load average 60 to 80 on 32 cores):

| Operation | Seconds |
| --- | --- |
| `backup`, checked and synced | 0.54, 0.58, 1.28 |
| One wiped node until ready | 5.0, 5.9, 5.3 |
| `restore --from-mirror` until all five are ready | 10.8, 12.3, 13.7 |
| `verify`, five nodes in turn | 14.0 (one run) |

## What a surviving node can give back

The first salvage test expected every event that the survivor had served, and got 1,002 of 1,301. A node records the
commit index only with its next WAL write, so after a kill its last entries are on disk but not known to be committed.
Including them would recover acknowledged events, but could also bring back an append that a later leader had overwritten
and its client was told had failed. They stay out. The test now forces one more write, and the manual states the limit.

## Mistakes found by reading the code, not by tests

- Nodes that lost only their Raft directories look empty to consensus, so `init` would have overwritten intact logs.
  `init` and `restore` now ask every member whether it holds events, and a stale backup can salvage such a node.
- A restarted node judged its mirror by its last checkpoint. A damaged block beyond that old watermark looked
  uncommitted and was truncated instead of repaired; after a power cut, all five nodes could have done so. A mirror is
  now truncated only on a confirmed node.
- `RealmRestored` took the local clock, because an unfounded realm has no median. Commit times never decrease, so a
  clock a year ahead would have frozen them for a year. The event now keeps its parent's time.

## A resolution undone by a lagging peer

One of 14 runs of the whole suite replayed the old history after `fork resolve`. Reading the code showed how: a node
that had applied the resolution kept its current peer as its source and asked for the log by realm name. A peer that had
not applied it yet answered with the archived history, whose chain fits the shared prefix, and a watermark on it could
commit. Reports carried the generation; transfers did not. Peers are now asked for `REALM.NUMBER`. The regression
test covers the request and the peer's answer; the race itself was not reproduced a second time.
