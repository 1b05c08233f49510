# What a taint reaches, and what waits for it

## Problem

Directed tests on real processes gave four results. Each was reproduced by a test before its fix.

| Steps | Result |
| --- | --- |
| Back up headquarters, build a site's report from its source, restore, rebuild the source and taint it | The old report still satisfied wants |
| Cut the uplink, taint a site's partition at headquarters, want its consumer there | Satisfied by the instance built from the tainted one |
| Taint a `failed` partition | `applied`, and no rebuild |
| A taint whose step fails | No run of the realm started |

Variants had the same causes. The second also occurred through a site's own lineage, and when headquarters tainted its own
model, from which a cut-off site had built a forecast, from which headquarters had built a report. The third also left
unbuilt whatever an earlier taint had failed to rebuild. After a restore, a taint with the ID and partitions of a lost one was shown as applied and did nothing.

## Lost instances

Consumers are listed by the run ID of their input. A restored realm no longer knows that ID, so it never announces it.
The options were compared by counter-example.

- **Match by partition name.** The consuming realm indexes the instances that it has read by partition, and a taint of the
  partition reaches all of them. Nothing is rebuilt before someone taints. It needs announcements for unbuilt partitions and
  a migration of old lineage. It also misses a taint of the lost instance's *input*: the origin has lost that edge too.
- **Read the archive of the fork.** It has the lost lineage, but a realm that is itself restored from a mirror has no archives.
- **Chosen: taint the consumers when the history changes.** The scheduler records the last event of `ORIGIN/$realm`. When that
  changes, it compares every instance of the origin that it has read with the mirror, 200 per round. This restores the invariant
  that every built instance has current inputs, and needs no new index. An upgraded realm makes the comparison once, which finds earlier losses.

The cost: after `init` and `fork resolve` of a site, headquarters rebuilds everything that it built from the old site.
The old outputs stay in its log. A mirror that is being refilled lacks instances too, so one counts as lost only once the mirror has
reached the end that its origin reported. A partition that is not exported is examined again later.

## What waits

Waiting is now decided per instance, by a search from it through its recorded inputs. [An earlier review](build-review.md#a-taint-whose-step-keeps-failing)
rejected that for its unbounded cost. Three things bound it. A round reads at most 1,000 instances, and the search resumes. Results are
shared until the taints change. And each run records the position up to which its lineage was checked, so a search ends at the first run
since the last taint, also after a failover. A realm without remote inputs searches only while a taint is open.

- Searching downwards from the taint costs as much as the cascade, and every want would wait for it.
- Tainting the mirror's instances at once, in the requester, misses what the owner builds before it receives the taint. It also needs
  one read per instance and mirrored realm to find remote consumers.

The state now keeps a taint for another realm until its invalidations are imported. Its end is a field of an inbox event: sealing
the taint's stream would make nodes of format version 1 log a malformed event.

The simulation now checks every satisfied want against the lineage of all realms. It found two cases. An ancestor that is not exported hid a pending
taint, and now counts as reached by it. And a third realm, cut off from the taint's owner, satisfied the requester's want for its own partition. That remains
a limit: the owner of a want decides its outcome, and overruling it would give one want two outcomes. The requester still does not use that instance as an input.

The search started only after a taint in the realm's own log. So headquarters, having imported one site's taint, went on using what a cut-off second site had
built from it. An invalidation now becomes a local taint also if another mirrored realm declares that it mirrors the origin. Doing so for every invalidation would make
headquarters read all lineages again after each late reading of any site. In a star of sites nothing changes.

After a taint of its model, headquarters did not build a report with optional inputs while one site was cut off: that site's forecast counted as built, but could not be used.
Such an input now counts as missing, so it is omitted at the deadline.

## Reused IDs

A request is now identified by its ID and its commit time, which the owner records. A second request with one ID gets the stream `@from:REALM:@2:ID`.
A history ID in every imported ID would have renamed all streams, and does not change when all disks are rolled back. A nonce in the request
would make a client's retry differ from its first attempt. An owner of format version 1 records no time, so its conflicts are reported as before.

## A relayed owner that never answers

Its wants stayed open for ever, and counted toward the limit. They now fail once the owner has been in contact for five minutes without
declaring that it mirrors the requester. Time without contact does not count, because the answer may be on its way.
