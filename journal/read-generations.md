# Readers across a resolved fork

**Problem.** `realmlog fork resolve` gives a mirror's name to another history. Only a read that was waiting inside the
store noticed. The first test stalled a stream reader after event `100` of the old history. Its next event was `201`
of the new one: no error, and `200` was skipped.

## Options

| Option | Outcome |
| --- | --- |
| Expose `Origin.Generation` | Rejected. A fence raises it too, but replaces no event: every restore from a mirror would have ended the subscriptions at headquarters. The generation of the API is `History.Number`. |
| Refuse every earlier generation | Rejected. A reader before the fork has seen nothing wrong, and named consumers already resumed there. The store compares the start with `History.Base`. For a stream that costs one more event read, only when generations differ. |
| A `generation` parameter beside integer HTTP cursors | Not sufficient: `EventSource` sends only `Last-Event-ID`, and a loop that copies `cursor` to `after` would stay wrong. Both carry the generation. |
| Save the generation in a consumer's cursor instead of the commit time | Rejected. A restore of the consumer's own realm from a mirror keeps the cursor event, but resets generations and merged cursors. The time check stays and yields the generation for the replay, which closes the window between opening and reading. |

Passing on each page's generation left one case: a subscription that starts at the head gets no page, so it reconnects
without a generation. Its first read now does not wait, and returns an empty page.

The scheduler recognized another history only by a *later* commit time at or below its saved version. With earlier times
it skipped the other realm's requests until their versions passed the old one. It now saves the generation too.

## A restore of the connected realm

A subscription that stayed open across `restore` or `init` of its own realm resumed at its old cursor in the new history.

| Option | Outcome |
| --- | --- |
| Count restores as generations | Rejected. Merged cursors would become strings, and two restores of one backup, or two `init`s, would have the same count. |
| Compare the last event's commit time after a reconnect, as consumers do | Rejected. A subscription at the head has no last event, and unary calls reconnect without the iterator's knowledge. |
| Continue in the shared prefix, by the lineage | Not built. It holds for the realm's own log only: merged cursors and mirror generations are assigned anew. |
| Pass the consensus group's random ID beside the generation | Chosen. Both commands draw a new one, it is in memory, and `Advance` passes it on. No durable format changes. |

The cost is that a reader that lost nothing fails too. For a worker that is useful: it exits and registers again.

## Readers that save only one token

The founding ID helps only readers that pass it on. A test saved the token of 11 kinds of reader (HTTP, server-sent events,
plain gRPC, the command line and KurrentDB; merged, by realm and by stream), restored the realm and resumed them. None was refused. It also found that a *named consumer* of the merged order skipped an event after a restore from the
mirror: its cursor had moved by one mirrored event, to a neighbor in the same append, and so passed the commit time check.

| Option | Outcome |
| --- | --- |
| String cursors `ID:812` after a restore | Rejected. They break typed HTTP clients on the day of a disaster, and do not fit `uint64` in gRPC or KurrentDB. |
| A restore count in the high bits | Rejected. Two restores of one backup have the same count. |
| A random tag in the high bits | Rejected. 44 of JavaScript's 53 bits count events, so one pair of restores in 512 would collide. |
| A rising random offset per incarnation | Chosen. Ranges collide only if they overlap, cursors stay integers and keep rising, and restored events keep theirs. It is derived from `REALM/$realm` and applied in `View`, so every API and named consumers get it. |
| The same offset for `init` | Rejected: `after=POSITION` must work in a new realm, which cannot know that it had a predecessor. A linearizable read past the end is refused instead, which stops a polling loop before the new log has grown. |
| Refuse every bare version written after a restore | Rejected. The lost versions are unknown, so `from` and KurrentDB subscriptions would fail forever. After a resolved fork the archive bounds them, so there they are refused. |
| The founding ID in the `id` of server-sent events | Rejected. It refuses readers that lost nothing. A checksum of the event's ID, time and position costs one more read per reconnect and about 25 ns per event (35 to 42 ns per id against 11 to 14, on a loaded machine), continues in any shared prefix, and replaces the generation there. |
| The realm's ID in KurrentDB's prepare position | Rejected. An application that saves only the commit position would be unprotected. Both positions get one base per realm, below 2^52 so that a JSON number holds them. |

A backup of one log looked like the full backup of a realm without mirrors, yet only the second preserves merged cursors.
Refusing both would have ended every merged consumer of a standalone realm. Backup format 2 has a flag, and `RealmRestored`
records `merged_count`. A mirrored event before `RealmRestored` proves the same for older backups.

A mirror's cursors stay positions until the mirroring realm is itself restored. Otherwise restoring a site would break
`after=POSITION` at headquarters, which has lost nothing. The first version loaded the whole lineage, which made every read
depend on the first block of the log. It now starts at version 1 of `$realm`, so a realm that was never restored reads no block.

Not solved: the numbers under "Replaced histories" in `docs/guarantees.md`. An identity in each append would close the gap for
expected versions, but only for writers that pass it. Two restores over HTTP that reuse one fence share an incarnation and so an offset; the command fences each time.

## Hot streams through the Go client

Both kinds of request now have `Advance`, so the client's streaming and resumption serve stream reads too. The first page
remains a unary call, because most streams fit in it. `make bench-interfaces`, `sensor/hot-stream`, alternating, on a
host with a load of 100 to 140 on 32 cores:

| Reader | Events/s | µs of the leader's CPU per event |
| --- | --- | --- |
| Client, unary pages | 282k, 247k, 244k | 4.97, 4.24, 4.44 |
| Client, streaming | 822k, 790k, 788k | 2.24, 2.28, 2.32 |
| Plain streaming gRPC, all six runs | 546k to 815k | 2.11 to 2.44 |

Short streams cost 362 to 400 µs each before and 367 to 407 µs after, which is within the noise.
