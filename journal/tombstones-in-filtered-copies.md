# Lost events in a filtered copy

## Problem

A gap must withhold only its own events, and be reported as `events_lost`. A filtered copy has contiguous versions, and must be the same whichever node sends it, also after a refill.

## Options

All but the last were rejected by reasoning.

| Design | Result |
| --- | --- |
| Withhold the damaged streams | A replay omits their later events silently, and a site would never get another taint |
| Let versions jump | The index, the checkpoint and every lookup by version assume that they do not |
| Start the copy at a floor after the gap | Withholds the intact events before it, and needs a checkpoint to cross the link |
| Tombstones at the gap's own positions | They depend on the sender's present gaps and checkpoint, and a restored copy has passed those positions |
| Tombstones in the slots of a backfill (chosen) | Each round lists its versions in the log, so a refill changes nothing. A site that has the real events ignores them |

A new site gets only the system streams before its first selection, and all else by backfill. So new sites, restored sites and added exports share one path.
Ordinary rounds end before a gap, and rounds of up to 10,000 versions pass it. The link's format version tells whether the site would recognize a tombstone.

In the streams of requests and invalidations a tombstone is an ordinary event, which the scheduler skips. An error there would stop every later import.

## What failed

- The first planner learned of gaps from read errors in its design. A file of the index can outlast its blocks, so it now gets the committed gaps.
- The search for a stream's first event after a gap asked for its head before that, which is in the gap. It now falls back to a search by prefix.
- Grants that follow the backfill refused every job with a definition in the gap.

## Not solved

- A copy that ends within the gap: its placeholders have the commit times of the lost events, and it would claim whole streams until a backfill began. Restoring that site without its copy now always works.
- A whole copy, as a standby has, cannot have tombstones, because its chain hashes are the origin's. It needs an absent range and the origin's checkpoint.
- A tombstone is permanent. A restored site does not learn a lost taint.
