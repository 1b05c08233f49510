# Sources in other realms

## Problem

A job at headquarters accepted the source `site-01/tank/`, read it as `hq/site-01/tank/`, and never saw a late event. `@site-*/` was refused. The aggregate over all sites,
which is the reason to replay them, stayed wrong after every cut. The next target has 3,000 sites, so neither a run nor a poll may carry a number per site.

## Invariant

A run has read a source event if and only if its start follows that event in the merged order of its realm. A job's reads never precede the committed watermarks, so this holds on every node.

## Options

The sizes are calculated for 3,000 sites. Only the last option was built.

| Progress is | A run records | A record of the search | After a restore |
| --- | --- | --- | --- |
| A position per origin | 3,000 positions, or nothing and needless rebuilds | About 60 kB while all sites write | A mirror can be behind its recorded position. A run in that time lacks events that the search then skips |
| A token | 60 kB | 60 kB | The same |
| A merged cursor | One integer | One integer | Refused, with no way to continue |
| The position of the last own event before that cursor | Nothing new | One integer per prefix | Valid, because the own log keeps its positions. Events that arrive again follow every run |

The last costs two reads to find the cursor when a scheduler starts, one per page to convert it back, and one for the starts of runs among the events of a page. The merged replay opens only the origins that have grown. With 1 and
with 51 sites, a minute of search makes the same count of replays and a record of the same size, which a test asserts. The store still compares one counter per origin for each page.

Its price: a restore without mirrors rebuilds every partition whose events arrive again, although most outputs would be equal.

## Details

- **Forks.** The merged order omits abandoned events, and an old cursor is refused only if it had passed them, which the recorded one need not have. So the search asks the store
  for the abandoned ranges, replays each from its archive once, and records that. Only the partitions of those events are rebuilt.
- **A prefix without `@`** is scanned in the own log and, once its first segment is a mirrored realm, in the merged order too. Rewriting it at `job apply` would miss a site that
  appears later, and would stop tracking streams such as `hq/site-01/inbox`.
- **A backlog** is read one page per pass. Otherwise a catch-up would delay the wants of every other job.
- **Marking whatever is built when the search sees an event** needs no conversion, but repeats each run that starts between the arrival and the next poll, which is the usual order after a want.
- **A restore whose own log outruns its mirrors** keeps runs that have read events which the realm no longer has. If their site was restored too, they never arrive again and no fork
  shows: a total of 4 stayed `built` over a mirror with none. `RealmRestored` says where the restored merged order ends, so each run that ends after that point is stale. The search
  finds that event after its recorded position, so it needs no record of its own, and a full backup that nothing extends costs no rebuild. Waiting for a site's new history
  would save the rebuilds where every event returns, but has no answer for a site that never connects again.
- **A deleted job** had no scan, so an event before its next `job apply` left a wrong partition `built`. The State now keeps that interval for 7 days, and one further scan replays it.
  Marking all instances would rebuild the job's whole history. Moving the prefix's position back would race with a record in flight, and count unreadable times twice.
