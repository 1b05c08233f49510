# Consumer groups

One consumer has the cores of one machine, and nothing replaces it when it fails. A group must divide the merged order, keep
each stream's order across handovers, and work from Go, HTTP and the command line without a new Raft command.

## Dividing by origin or by stream

Both are built, behind `--shard-by`. `bench replay --stored-digest D --group NAME --consumers N --reuse-buffers` read 8.07 million events of
16 equal sites from one node, over loopback with TLS, and verified all of them. The host's load average was over 100, so only CPU time and
bytes are reported. The ranges cover three alternating runs, and five for 8 members. Bytes are from two or three of those.

| Key | Members | Server ns/event | All clients, ns/event | Fetched bytes/event |
| --- | --- | --- | --- | --- |
| origin | 1 | 61–64 | 619–656 | 30.5 (one run) |
| origin | 8 | 59–62 | 559–610 | 30.4–30.5 |
| stream | 2 | 108–113 | 1,159–1,185 | not counted |
| stream | 8 | 390–472 | 3,536–3,774 | 252–263 |

By origin, the total work does not depend on the count of members. By stream it is nearly proportional, because a block mixes
streams. But a realm with one origin cannot be divided by origin at all. So the default is `origin` if the group selects at least 16 origins
when it is created, and otherwise `stream`. The threshold is a judgment: 8 members then have two origins each.

Eight members on separate machines replayed 17 to 28 million events/s by origin; see [bulk-replay](bulk-replay.md#groups-and-arrow).
Shards by stream were not measured there.

Not built:

- **A hash filter in the node.** The node would decode every block once per member and encode the matches, which moves the cost to the machines that serve appends.
- **A hash of the origin.** It needs no state, but 40 origins hashed to 8 members give the busiest about 8 instead of 5. Origins are dealt in turn and the assignment is stored.
- **Weights by log length.** A new site has length 0, so a batch of new sites would all go to one member. The cost of equal counts is that sites of different sizes load the members unevenly.

A member runs one replay for all its shards. One per shard would decode everything 64 times with `stream`. This also makes shards
cheap enough that each of 40 origins gets its own. The cost is that any change of a member's shards restarts its replay.

## Leases without heartbeats

Runs renew their leases every few seconds, but a group lives for years, and the log keeps everything. Eight members that renew every 2.5 s
would append 100 million events a year while idle. So a member needs a lease only to deliver. An idle one lets it expire and renews it
at its next event, which costs that event one append of latency.

A dead idle member is harmless until it has a pending event. The others look for one with a single read over the shards of all inactive
members, mark those as suspected, and evict the ones that do not renew within half a lease timeout. A join suspects everybody, so that
the remains of a crash loop go in one round.

With the default 10 s, three idle commands appended nothing in 20 s, and one used 39 ms of CPU time. After that one was killed, the next 30
events were printed within 7.2 s (one run).

The first design compared commit times, so that no clock was read. They stand still after the realm clock has stepped back, possibly for a year,
and nobody would be evicted. Records now carry the realm clock from the status, and an interval across a step counts only from the step.

## One stream

A stream per shard needs 65 reads to load a group, which a stateless HTTP request does each time. One stream of differences, with a snapshot
at every 32nd version, needs two. All members then contend for one version. That has run with 8 members; 256 busy ones have not been tried.
HTTP is a poll with a receipt, not a subscription, because an acknowledgement may reach another node than the one that holds the connection.

## Mistakes found on the way

- A token's cursor says that all matching events before it were received. That is false for an origin that joins the shard later. A shard's
  token now has a point for each origin that was read, and its cursor counts only if none is missing.
- The search for a pending event was unbounded. Behind a long backlog of other shards' events, a poll would have been evicted before it found one.
- The lag of a group without members omitted origins that nobody had assigned yet.

## Do the tests notice?

Nine deliberate faults each made the tests fail: a release before the acknowledgement, saving delivered instead of acknowledged events, no lease
check, no epoch check, keeping the cursor for a new origin, delivering the group's own events, ignoring a clock step, ignoring the tokens in the
example's database, and treating a failed read as a new group. That last run reported no failed assertion, only a failed package.
A 60 s soak with 82 faults, in which members were also replaced at random, delivered 1,285 pages without a violation.

## Behavior in rare cases

- A `--since` that is over a minute earlier than the group's is refused.
- A member's shards move no sooner than a quarter of a lease timeout after it received a page.
- Consumers and groups save their progress past skipped events about once a minute; a named consumer does so from 16 events on.
