# Exports

## Problem

Every site mirrored the whole log of headquarters. An event in `hq/employee/42` was readable on all 15 nodes of a fleet with
two sites, as was whatever one site had appended for headquarters. Every event of headquarters also crossed every downlink.

A filtered copy has to satisfy more than the filter:

1. Five nodes of headquarters, and relays, must produce the same bytes, because a site's watermark is a chain hash and its link moves.
2. A stream that becomes exported later must arrive from version 0, without a fork.
3. `min_position`, the status and the restore compare positions across realms.
4. Nothing may grow with the product of sites and hidden events.

## The form of the copy

Only the chosen option was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Headquarters stores one filtered log per site | 200 more logs on each node, each with its own tail, index and repair |
| Headquarters computes each site's chain hash while sending | It must store or recompute that hash at any position where a site resumes, and hash a placeholder per site and event |
| A dense log with its own numbering | Hidden events cost nothing, but every position in the API, the status, tokens and restores needs a translation, and the progress past hidden events needs a second replicated number |
| Refilter from the start when the selection changes | It also removes revoked data. But each newly used output would rewrite the copy, two copies must coexist until a majority has the new one, and a consumer that has passed a position never sees the event that appears there |
| A second log for late streams | A stream and the messages that refer to it would have no common order |
| Encrypt each stream and distribute keys | Sites still receive and store every byte |
| **The origin's positions, with placeholders that the receiver generates** | Chosen |

The sender is stateless apart from the records in the log, and sends one row per run of hidden events. Watermarks, the merge
log, and copying and repair between peers did not change. A repair over the link receives the range again and compares the chain hash. A hidden event costs 0.006 bytes on the link and 0.38 bytes on disk
(200,000 events at 10,000 per second). On real processes, 15,000 sensor events in 20 s took 7,868 bytes of a downlink
instead of 490,423, mostly for advertisements. Placeholders have no realm prefix, so the existing stream index skips them.

## Agreement

Filtering by each node's configuration fails during every rolling restart. So the leader records the rules and each subscriber's
selection as ordinary conditional appends. That needed no Raft command, and backups, standbys and relays get the records with the log.

The first idea was one timeline of rules for all sites. It would have sent a new site everything that had ever been exported,
also after a revocation. Now a subscriber is a realm from one `init` or restore to the next, and its first selection applies from
position 1. That also gives operators a way to remove revoked data.

Jobs and partitions are added one at a time. Folding them into sets was estimated at 0.5 kB per site and partition, or
0.9 GB a year for 200 sites with one hourly input each. Each is now a stream with one event, so the index answers.

Rules that export everything to every realm write no record, so such a realm's log and links are as before.

## Late streams

The earlier events of a late stream have placeholders at their positions. Headquarters therefore appends empty events,
and the sender puts the old events in those positions. All subscribers of a plan share them.

Naming the old positions explicitly does not converge: a busy stream gains events between the plan and its commit, and
the receiver cannot accept those before the older ones. So a round reserves spare positions, and the sender
computes its content from the log. The receiver keeps an event only if it is the next version of its stream. That one rule
makes early, repeated and restarted backfills harmless.

A stream is readable only once its backfill is complete. Otherwise a scheduler could see an old `PartitionBuilt` after it
had imported that instance's invalidation.

## Forks

A filtered copy cannot be compared by chain hash, and the origin's hash would let a site test guesses of hidden events.
Comparing the last exported event depends on the selection, which differs after a restore of the site. So a placeholder has its commit time,
rounded to 250 ms, and both ends compare that time and the last event of `$realm`. A restore or `init` always changes the latter. A
rollback of all disks of the origin goes unnoticed only if the same position gets the same rounded time again, which takes a
commit time that stands still.

## Builds

The catalog and the invalidations are shared by all sites and name every job and tainted partition. Writing one of each per site
would multiply them by 200, and a new site would lack the earlier ones. The sender redacts them instead. Run IDs stay, because
headquarters learns only later what a site has consumed from a whole log.

Exporting everything that matches an input pattern, such as `@hq/plan/{site}`, would give each site the outputs of the others. So only
inputs without variables are sent in advance. The scheduler imports a site's want only once the partition is exported; otherwise
the want could be satisfied before its output was readable.

### Which partitions a site may request

At first any want was granted, so a site could read `hq/salaries` by asking for it, or by appending a consumer stream for a run ID from the invalidations.
Both now need an exported prefix, or a matching input of a job that the origin publishes for that realm. Any other want fails with one message, whether or not the partition exists.
A list of readers on each job was rejected: it repeats what the consuming job already says. The progress of a site's taint named the hidden consumers too, and is now redacted.

- The planner and the scheduler decide at different times. A want that the planner had refused before a `job apply` would have waited for its grant for ever.
  So the planner reads a mirror again from its first refusal when the catalog changes. Keeping the refused names instead would let a site fill the leader's memory.
- The [comparison after a restore](taint-reach.md#lost-instances) waited for every consumed partition, and stopped all imports meanwhile. It now skips those that no job declares, and is then repeated each minute.

Taints and backfills were exempt from that rule, so a site could invalidate `hq/salaries` or cause runs for it. So was every request of a site that had
not subscribed yet. Now only legacy and upstream realms without a subscription are. A site of the release is one, which matters because it would show a refused taint as applied.

- A taint is refused whole. Applying its permitted part would report `applied` for partitions that stay in use. Cascades are not checked.
- A backfill is checked at each expansion, and fails at the first that has a hidden partition. Checking 10 million names at the import would stop the scheduler's round.

## Cost at headquarters

`BenchmarkOneSecondOfHeadquarters`, one run on a busy host: 192 ms of one core for 10,000 events and 200 sites, and 10 ms for 12
plans. That is about 90 ns per site and event, a third of it for decoding the row. Classifying each block once for all sites would remove most of it, and
was not needed at 4% of a core per node.

## A new site

A placeholder had its event's rounded time, so headquarters read every block of its history, one request each. No index could replace that:
five years have 630 million such times. A site without a copy now records the origin's end in its request, and the placeholders up to there
have the time of the previous row. The sender then needs only the blocks that the index names, and those up to the end of their appends.
After a segment without a match, a forward search by prefix asks the stream tables for the next one; filtered replays and backfills share that.

`BenchmarkNewSite`: 20 million hidden events, 16 million of them deleted, and 20 exported ones. One node per realm, versitygw on loopback without added delay,
a restart of headquarters before each site. The two builds ran side by side, not alternately, at a host load of 70 to 115 on 32 cores, so the times are indications.

| | Before | After |
| --- | --- | --- |
| Until the site's first build, s | 371, 406, 310 | 42, 35, 27 |
| Downlink, kB | 61, 62, 60 | 28, 28, 25 |
| Read from the archive, MB | 303, 302, 302 | 11.5, 0.7, 0.7 |
| Requests | 31,771, 31,822, 31,818 | 124, 85, 85 |
| The site's mirror, MB | 8.7 | 8.7 |

The counts include the archiver's own reads. By themselves, the stream tables keep a search of an absent prefix below one request per two segments (`TestPrefixSearchDoesNotAskEverySegment`).

The site's share did not change: 0.44 bytes and 0.3 µs of CPU per hidden event (`BenchmarkPlaceholders`, one profile). A third of that time is encoding, a quarter indexing and a tenth hashing.
Extrapolated to five years of the own log, which does not include the mirrors:

| Hidden events/s | Events | Before: archive, and time at 30 ms per request | After: downlink | Site's CPU | Written at the site, which its budget deletes |
| --- | --- | --- | --- | --- | --- |
| 100 | 16 billion | 300 GB, 11 days | 20 MB | 80 minutes | 7 GB |
| 10,000 | 1.6 trillion | 30 TB, 3 years | 2 GB | 5.5 days | 690 GB |

Two ways to remove the site's share were rejected by reasoning, for their size. A block that stands for any count of positions changes the chain hash, the index, repair, backups and the client's decoder.
A copy that starts at a floor and gets its history as a backfill adds a slot to the origin's log for each exported event, and puts that history out of order.

An inherited time cannot be compared with the origin's time at that position. Such a fingerprint carries the exact time of the copy's last event, and the origin searches for it.
The first version let the receiver accept every fingerprint in that range. The sender then saw a fork that the site never reported; its test found that.

## What failed

- A relay that exported its own log entirely had no policy and ran no planner, so it never passed on the request of a realm two relays
  from the origin. The process test with a chain of relays found it.
- The simulation (1 seed of 600) had a site taint `hq/rollup/0` and then satisfy a want from its descendant: the partition between them was hidden, and an
  unreadable ancestor counted as unaffected. It now counts as affected while a taint for its realm is pending. By reasoning, the
  descendant can also be in a second site that has yet to import the applied taint. Such an ancestor is looked up by run ID in the invalidations.
- Rounds first reserved twice the count of missing events. With 200 appends during every round, that count alternated between 48 and 152 and
  the backfill never ended. Uneven arrivals had hidden this in the process test. A round now also reserves as much as the previous one.
- By reasoning: a backfill of `hq/` included the records of other subscribers, which grow between a selection and its slots. No filtered copy has them now.

## Two faults of relays

**A leak.** A relay that exports its own log to every realm records no policy, and so took every realm for a legacy one. It sent the origin's whole log to a request
without a subscriber, which a link of format version 1 makes. Seed 7056 of `TestFilteredCopiesSurviveRandomFaultsWhileDeleting` found it. Such a relay now uses
the origin's list of legacy realms, and a request that it passes on removes the site from that list. Making each relay record a policy would not cover one of format version 1.

**A request that outlives a rollback of the origin.** A relay keeps it, and the origin answers it again, with an `UntimedEnd` that now covers other events. A site that was cut off
within its first transfer then missed events, as a directed test showed. The request now has the commit time at that position, and a mismatch starts a backfill. That alone
failed the test if the new selection preceded the copy's end; this is now a fork. Waiting until the origin reaches `UntimedEnd` was rejected: after a restore it could stall a new site for days.

## Open

- A damaged block that spans a restore of the site has rows of two subscribers, and may be repairable only from a peer.
- A legacy site's switch to filtering takes the end of the node that carries the link. If an absent node holds more of the whole log
  and returns before the next watermark, while the others cannot form a majority, the site can report a fork. This was not reproduced.
- A lineage that leaves a site and returns through a hidden partition is invisible there. After a local taint, the site uses such a descendant until
  headquarters has tainted it. Waiting instead would stop a cut-off site's builds after every local taint.
- A new site still generates, hashes and indexes a row for each hidden event.
- An exported prefix of partitions makes the search read the header block of every output. A site that is restored with its copy makes headquarters scan from that copy's end.
