# One planner for restores

## Problem

A restore combined five kinds of source by pairwise rules, and took only the realm's own log from another realm. A restore from a standby therefore had 0 of the 1,000 events
of a closed site that only the standby still had, and did not mention it. Whether a diverging history in the archive stopped a restore depended on its commit time.

## Invariant

A plan has the longest verified prefix of every log of every source. It leaves out events only if the operator has chosen that, and lists them. A conflict is refused.

Each source lists its logs with their ranges and final chain hashes. The own logs must form one chain, and so must the merged orders. The longest merged order is the base;
sources without one extend single logs, and their mirrored events are merged after the restore event.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| A backup can be read only once, so which history does it continue? | Buffer up to 64 MiB of blocks between the ends of the points, as before; stage first and plan afterwards, which leaves the dry run without a plan; list the lineage in the header | The lineage. What a header cannot prove becomes a check of the staged logs |
| A rehearsal has left a second history | Ignore it if its last commit time is earlier, as before; refuse | Refuse until `--history` chooses. A rehearsal and a real restore look the same, and only clocks told them apart |
| Which mirrors does `--from-mirror` send? | All, which would put every site into a restored site; those in `mirrors`, which omits a site that was removed there | Those of realms that the source does not dial, if it dials the restored realm |
| How are mirrors matched? | By log name; by chain hash | By chain hash, because two realms number the forks of an origin independently |
| Which linked realms may supply a third realm's log? | Any; only those with the whole own log and a relay for that origin | The latter: a chain hash does not prove who wrote the later events |

The first version of the fix changed only `--from-mirror`. A restore from an older file, with the standby linked, lost the same site, so links offer their mirrors too.

The second version offered only the current mirrors that could be fetched, and compared them by length. Tests on real processes found four silent omissions: a standby on the
previous release (10 of 20 events), a missing `relays` rule, a longer mirror at a filtered site, and fork archives; a shorter mirror of another history was a fifth. Links now advertise every relayed
log with its chain hash, whether or not it can be fetched, and the planner alone takes, lists or refuses each. Format version 2 names only the origins that it requests, so those are refused with an unknown position.
A filtered site's copy is listed and not refused, because every site that mirrors a running neighbor is ahead of any backup. Fetching fork archives over a link was not built: it would have to replay the
resolution in the merged order of the base, and `--from-mirror` already takes them.

A mirror whose start no source has cannot be restored: the pages of its checkpoint are in the standby's own log. The planner refuses and names it.

## Clocks

A restored realm took the time of its linked realms if most of them were over an hour behind. One clock against another is undecidable, but a restore has an operator.
It now fails unless `--accept-clock` is passed, and the realm clock has no special case for restores. With `--ignore-copies '*'` it asks for a clock only if the last event is over an hour
from the nodes' time. If no realm answers, the nodes' clocks count, as for any cut-off realm.

## Behavior in rare cases

- A dry run does not read a file's events, so it can miss a conflict with a shorter mirror.
- With `--ignore-copies '*'`, a restore still waits for one realm's clock if the file's last event is over an hour old.
- `--from-mirror` resumes for up to 15 minutes after a broken connection. Its fence is refused if the site connects within 4 s.
