# KurrentDB adapter

## Problem

Applications that use a KurrentDB client should work with a realm unchanged. The two models differ in positions, event IDs,
system streams and discovery.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Position in append results and stream reads | None; the realm position; the merged cursor | The cursor. The Go client turns "none" into 0, and applications pass the result to a read of `$all`. The realm position equals the cursor only until the first mirrored event, so it would pass every test on one realm and be wrong in a fleet. The store gained a translation through the merge log |
| Position of a forwarded append | Wait for the mirror; none | None. The wait would last as long as the site's backlog |
| Read of `$$name`; of `$ce-name` | Not found; refusal | Not found is true of metadata. For a projection it would look like an empty result, so that was refused. Both are now served: see below |
| Conflict without a read grant | An error status; "no stream"; a marker | The largest revision. Clients recognize a conflict only as a response variant, and "no stream" would be false |
| Discovery with TLS | Authenticated; open | Open, because the client sends no credentials with it |
| Draining a refused append | In the handler; in an interceptor | An interceptor before authentication. Otherwise a wrong password with a long append is reported as EOF |
| `RealmCreated` | Its own type; `$RealmCreated` | The prefix, which the clients' filter for system events relies on |

A revision is unsigned in the protocol. Converted directly, 2^64 - 2 would have become the expected version `any`; it saturates instead.

Wrong guess in the failover test: that `kurrentdb.FromError` classifies every error. It does not unwrap, and the client wraps
connection failures of an append. Applications need `errors.As`.

## Encoding

The protocol has one message per event, each with a map. With the generated code a replay cost the leader 11 µs per event, nine
times the native protocol (one run, load average above 400). A page is now encoded by hand into one buffer, of which each message is a slice.
That also lets the read budget track it. [Read throughput](read-throughput.md) has the result.

## Existing applications

The Go client's tests hid what applications need. Emmett passed 54 of the 106 integration tests that it had then, mostly because it sets `$maxCount`
on its checkpoint streams. Of its current 122, the previous release passes 69, and this one all. The Node client's stream tests went from 79 to 85 of 108.

| Question | Options | Choice |
| --- | --- | --- |
| Where metadata is stored | A Raft command; `REALM/$$NAME`; `NAME/$metadata`; `NAME$$metadata` | The last. Grants, exports and remote appends select by prefix, so a suffix inherits all of them with no new format. With a slash, a grant for `NAME/` could have hidden the events of `NAME` |
| The cost of looking for metadata | A second linearizable read; a cache; a stale read after it | Metadata is read linearizably and the stream then stale, which keeps one majority round trip. A read from a revision pays two, because only a linearizable read checks it against a restore |
| `$maxAge` | Filter each page; bisect | Bisect, because commit times never decrease |
| `$acl` | Store it; enforce it; refuse it | Refuse, at the cost of six tests of the clients. Storing it would suggest a protection, and the other APIs would bypass enforcement |
| Revision of a link | Stored links; a count; the position | The position. Stored links add two events per event. A count needs a scan or a rank index over the merged order, changes with retention, and reveals unreadable events. The price is gaps, on which no Emmett test depends |
| Lookahead | regexp2 for all patterns; only where RE2 refuses | The latter, so existing patterns keep linear time and cannot time out |
| Memory of an incomplete batch | Its own reservation and timer; the gRPC receiver's | The receiver's, which already ends stalled senders |
| `Unavailable` in a batch | In the response; as the call's status | The status. The Node client turns the former into an unknown error |
| A batch's absolute deadline that has passed | Refuse; use a default | 10 s. A client whose clock is slow could otherwise never append |

Reading 10 links through the Node client took a median of 4.0 ms (`$ce-`) and 38 ms (`$et-`) among 5,000 other events, and 4.9 and 7.8 ms among
500,000 (15 reads each, on a contended host). That shows only that the cost does not follow the history.

The Node suite found one bug: 5 checkpoints for 384 events at an interval of 64. Each interval had started at the end of a page, which lost the remainder.
A first test that retention keeps metadata, an assertion in a randomized test, also passed without the rule. A direct test replaced it.

## Behavior in rare cases

- A read of a stream ends with its last position if the client sets compatibility 1. A checkpoint is sent after a page, so it can exceed the requested interval.
- A node with a full disk answers `Unavailable`, so that the client selects another. `ResourceExhausted` with `disk_full` comes only from the leader, or from another realm.
- Without a read grant, a wrong expected revision reports 2^63 - 1 as the current one.
