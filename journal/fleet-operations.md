# Operations, commands and canaries

A user with 40 sites needed one request per site for a backfill or taint, could not cancel a site's run from headquarters,
and removed a job from all other sites when applying a new version to one.

## An operation is a record of ordinary requests

| Option | Outcome |
| --- | --- |
| The client loops over the sites | Not atomic, and every client repeats the logic. Not built |
| One broadcast event that each site interprets | One event instead of 6,001. But a taint would be a new kind of fact for the rule, and sites of the release would ignore it. Not built |
| One append with an ordinary request per site (chosen) | The rule, the scheduler and the link are unchanged. The 10,000 events of an append allow 4,500 realms |

Progress is derived on the answering node. It caches each request's state with the version of its mirror and of its local stream,
and reads only the changed ones, 16 at a time and for at most 2 s. Importing each site's progress into the log of headquarters was the
alternative; it would add appends per site and step whether or not anybody looks.

`BenchmarkOperationOf3000Sites` has all mirrors in memory, and ran on two cores of a shared machine (load average 90 or more):

| Step | First run | Three later runs, with 16 rechecked requests |
| --- | --- | --- |
| Create a backfill of 168 hours | 0.32 s | 0.67 to 0.82 s |
| The same, with 9,000 open taints | 0.73 s | 2.0 to 3.1 s |
| Progress, cached | 21 ms | 75 to 91 ms |
| Progress, uncached | 59 ms | 89 to 119 ms |

So the cache gains little while mirrors are local. Its purpose is the reads from peers.

Three further runs used five real nodes and 3,000 idle emulated sites (`bench catchup --sites 0 --emulated-sites 3000 --idle 240s`), on 32 cores at a load average of 110 to 240.
Emulated sites answer no request, so all stayed `pending`. Creating an operation took 2.6 to 11 s, and once 29 s. Its progress took 0.08 to 3.2 s.
The guess that each realm's linearizable first read dominated the creation was not confirmed: without it the times stayed within the noise.
In the benchmark's profile, most of a creation folds each site's jobs, for the time zone of the range and for the lineage check.
Using only the published definition would avoid that, but names other hours if a site has replaced the job with one in another zone.

The first real run also showed that a list of all realms scanned 3,000 empty ones in one page (3 and 10 s). A page now ends after 500 (0.8 and 1.7 s).

## Commands

A cancel or drain is a message in the outbox, so it keeps its order with wants and survives a cut. After a restore of the requester, the owner
reads that outbox from its start. A drain is not idempotent across a later local resume, so the owner records each command with its effect.
`TestCommandTakesEffectOnceIfItsRequesterIsRestored` fails without that record. The record is also the answer that ends `pending_delivery`.

That record missed the commands that a site had dropped with format version 2. On real processes: a drain for a cut-off site of the previous release,
its upgrade, a resume, and a restore of headquarters that lost events. The site read the outbox again, skipped the resume, applied the drain, and built nothing more.
A command now lists its unanswered predecessors, and the owner ends those too. Ordering by outbox version or by time was rejected, because a restore reuses versions and clocks can step.

## Canaries

A canary is an event in the job's own stream, and the catalog lists it in a separate field. A site of the release ignores both and keeps the main definition.
A separate stream was the first design; its versions would collide with those of the main definition, which identify a definition in runs and scans.
The rule is unchanged: only the lookup of a realm's definition prefers the canary. With that lookup broken in one place, 5 of 40 seeds of `TestCanariesAgreeWithTheOracle` fail.

There is no `promote` command, because an apply without `--canary` already says that every realm has the definition.
A rollback is not idempotent by itself, so its event records the request's ID.

The simulation's first failures with remote cancels were gaps in its checker, which had never seen a canceled run: such a run ends its wants,
and leaves a tainted partition unbuilt until the next want. Both tests then passed 400 seeds.
