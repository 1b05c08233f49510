# Client protocol

## Problem

The targets are 400,000 single-event `Append` calls/s through one Go client at about 1.5 µs of server CPU each, and
2 million replayed events/s to one consumer. Unary gRPC stops near 90,000 calls/s on this hardware. The client must also leave
a paused leader within about a second, and never report a refusal for an append that can still commit.

**Every number below comes from a 32-vCPU machine shared with other builds and tests.** The load average is given with
each. Comparisons alternate their variants unless stated; absolute rates are lower bounds.

## Appends

One bidirectional stream carries batches of independent appends, and batches of outcomes come back. Each side sends what
accumulated during its previous send, so there is no batching timer. Requests are numbered implicitly, so a caller encodes
its request once for all attempts, and a batch is a concatenation. The format is ordinary protobuf.

`BenchmarkConcurrentAppends` has 2,048 callers, and client and server in one process without a store. Each row adds one change.
CPU µs per append for both ends, three runs each:

| Variant | 1 thread | 8 threads | 32 threads | Wall µs, 8 threads |
| --- | --- | --- | --- | --- |
| First series, load 29 | | | | |
| Queue under a mutex (commit 493b6f7) | 7.9–8.2 | 15.1–15.3 | 21.8–31.1 | 2.7–3.6 |
| Lock-free queue | 6.9–7.7 | 13.7–14.0 | 21.9–29.6 | 2.4–3.2 |
| The sender yields once before it takes the queue | 6.0–6.5 | 12.9–14.0 | 23.9–30.4 | 2.3–3.1 |
| Second series, load 34 | | | | |
| The previous row again | 5.9–7.3 | 11.7–13.9 | 18.8–27.0 | 2.1–3.2 |
| Messages from a per-processor pool instead of one tree per call | 4.4–5.3 | 11.2–12.9 | 18.9–22.2 | 2.2–2.8 |
| No `select` on the context; a 20 ms timer checks contexts | 4.5–5.0 | 8.8–11.1 | 10.0–14.9 | 1.7–2.0 |

- Wrong guess: the mutex was the bottleneck. It was visible in the profile, but removing it gained 10% at most. The mutex
  variant varied by more than that between the two series (5.0–6.3 µs on one thread in the second).
- The large cost with many threads was `select`, which locks the `Done` channel that all callers share: 36% of the samples.
  The price of the timer is that a canceled call returns up to 20 ms late.
- The yield helps because a woken sender runs before the other runnable callers and then sends small batches. It made lone
  appends no slower, and it is skipped for them anyway.
- The rest is spread over first touches of each caller's stack, call and channel, and futex wake-ups. With few threads the
  client costs half as much.

The result is 500,000–590,000 appends/s on 8 threads and 370,000–490,000 on 32. A lone append takes 0.1 ms. On one thread the
server's decoding, dispatch and encoding took about 0.6 µs per append, without socket calls. On a real leader at load 100,
with small batches, these layers and gRPC took about 2.5 µs: the 1.5 µs target is not shown there. With five real nodes at load
60–100, one client made 188,000–212,000 appends/s, unary gRPC 36,000–55,000 and HTTP 22,000–39,000.

## Replay

`BenchmarkReplayedEvents`, without a store, pages of 1,000, 8 threads, load 9, three consecutive runs each:

| Design | Events/s | CPU µs per event | Bytes allocated per event |
| --- | --- | --- | --- |
| A unary call per page | 0.44–0.45 million | 4.2–4.4 | 1,580 |
| A server stream, one page of prefetch at each end, reused messages | 2.3–2.7 million | 1.6–1.8 | 690 |

Strings and payloads alias one buffer per page in both. With the real store the stream reached 1.0 million events/s at load 100;
the 2 million target is not shown. The leader's profile had 45% in store reads, mostly block decoding, and 17% in socket writes.

Each page first waited for a read barrier. History is the same with or without one, so now only the first page and the claim
to be at the head need a majority. Pages of 1,000 went from 378,000–405,000 to 460,000–488,000 events/s (load 120–220);
pages of 10,000 did not change measurably. Skipping the barrier for live pages too was written and reverted: a subscriber on a
node without a majority would then wait silently instead of moving.

## Memory of subscribers

A bound per subscriber was not enough, twice.

- 400 stalled HTTP subscribers held 348 MB of live heap. Pages now start at 64 events, grow eightfold, and shrink while all
  subscriptions together hold more than 64 MiB: 198 MB (one run each).
- 1,000 gRPC subscribers at 750 events/s took a node to 0.9 and 4.9 GB of resident memory. gRPC's default buffer pool has no tier
  between 32 KiB and 1 MiB. With a tier per power of two it was 0.46 and 0.54 GB. Delivery p99 stayed at 0.6–1.3 s at load 100:
  each subscriber reads and encodes its own copy of a page. [Memory of reads](read-memory.md) and
  [read throughput](read-throughput.md) continue from here.

## Failure detection

A timeout per call was rejected without a measurement: under overload it turns slow answers into retries. Instead one goroutine
probes the node in use every 100 ms while there are calls, and asks all nodes when an answer is late. It aborts calls only when the
connection closes, another node leads, or no byte has arrived for 3 s. Counting bytes rather than probe answers is meant to keep a
large append on a slow link from being aborted forever. `realmlog bench failover` at load 190, five rounds, no failed append:
49–100 ms of outage after a kill and 0.86–1.08 s after a pause, including the election. Surveys repeat every 120 ms during a pause,
which bounds the client's own share.

## Refusals after an unknown outcome

"A linearizable refusal settles it" is wrong. Attempt 1 expects version 5 and is delayed; attempt 2 is refused at version 4; another
writer appends; attempt 1 commits. So the client reports such a refusal only if it is permanent: a seal, an ID conflict, or a
version already past the expected one.

## JSON

`encoding/json` compacts raw payloads, matches field names without regard to case, and replaces invalid UTF-8, which could merge
two event IDs. The token API of `go-json-experiment` does none of that. Encoding takes 0.9 µs per event without allocations, 62% of it
checking that the payload is JSON. Wrong guess: that library rejects unknown fields by default. It does not, and a misspelled
`dry_run` executed the command until the option was set.

## IDs of imported lines

| ID of a line without one | Failure |
| --- | --- |
| Random | A repeated import duplicates everything |
| Hash of the line and its number, or of all lines so far | Another file that starts alike silently loses events |
| Hash of all events of the file, and the index (chosen) | An edited file is a new import; a pipe cannot be hashed first and needs explicit IDs |

Duplicates after an edit are visible, and lost events are not. The hashing pass also validates the file, so the usual reason for an
edit, a malformed line, is found before anything is appended. A repeated import needs no saved state: a batch that is partly
stored is refused, and bisection finds the boundary. [Defaults](defaults.md#changed-on-a-second-review) covers a file that has grown.
