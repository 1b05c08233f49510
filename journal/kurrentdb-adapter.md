# KurrentDB adapter

## Problem

Applications that use a KurrentDB client should work with a realm unchanged. The two models differ in positions, event IDs,
system streams and discovery.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Position in append results and stream reads | None; the realm position; the merged cursor | The cursor. The Go client turns "none" into 0, and applications pass the result to a read of `$all`. The realm position equals the cursor only until the first mirrored event, so it would pass every test on one realm and be wrong in a fleet. The store gained a translation through the merge log |
| Position of a forwarded append | Wait for the mirror; none | None. The wait would last as long as the site's backlog |
| Read of `$$name`; of `$ce-name` | Not found; refusal | Not found is true of metadata. For a projection it would look like an empty result, so that is refused |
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
