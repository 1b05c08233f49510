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
Not solved: HTTP cursors and `Last-Event-ID` are plain integers and cannot hold the ID.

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
