# Stream concurrency: where and how appends are decided

## Problem

An append is conditional on stream versions, atomic over several streams, and idempotent by event ID with no time
window. Every replica must reach the same verdict, a refusal must be as linearizable as a success, and one realm should
decide about 400,000 appends per second.

Other stores give up one of these. KurrentDB deduplicates an `any` append only while the ID is in a cache. NATS
JetStream has a window of two minutes by default. Marten stores such a retry twice, and Message DB answers it with an
error. A site that retries after three days needs the original answer, so IDs are checked against a durable index, and
before the version: a retry always carries an outdated expected version.

## Decision: evaluate at apply time

The Raft entry has the request, not its outcome. Each node evaluates it against its own log.

- Any node can propose, and sees the result at its own apply.
- A refusal is ordered in the log, so a paused former leader cannot give a false version conflict.
- There is no speculative state on the leader to unwind after a failover.

The cost is that five nodes do the lookups, and that refused appends occupy the WAL. The other side is
`experiments/leader-evaluation`. The leader decides against its applied log plus a map of accepted appends, and the entry
carries the versions. A replica trusts them if nothing else entered the log in between, and otherwise evaluates again.
Refusals still go through the log.

| Idle machine, 2,048 in flight, three alternating runs | Appends/s | p99, ms | CPU-s per million |
| --- | --- | --- | --- |
| At apply time | 175,000, 234,000, 250,000 | 21–29 | 42.1, 29.3, 26.8 |
| On the leader | 117,000, 125,000, 136,000 | 28–37 | 46.5, 43.4, 42.5 |

The guess was a gain of 0.9 µs on each follower at an unchanged rate. But batching had already cut the lookups at apply
time to about 0.4 µs. The leader decides appends one by one as they arrive, maintains two more maps, and competes with the
apply goroutine for the index's mutex; these causes were not profiled apart. A tuned version could save at most
4 × 0.4 of 28 µs, and would still need evaluation at apply time as its fallback.

One call of `Apply` has three phases: evaluate all entries against the log plus two maps of the batch's own events;
write each log once; publish an immutable view and answer. Evaluation changes nothing, so a damaged block or a full disk
is handled by calling `Apply` again. A node that did not propose allocates no result, and skips the ID lookup when the
version is wrong, because a duplicate and a refusal both write nothing.

## Measurements

`BenchmarkApply` in `internal/store/machine`: 2 million conditional appends of one sensor event, 50,000 streams with Zipf
skew, real disk, index maintenance running. All figures are from a loaded machine (load average 30 on 32 cores).

| Appends per entry | µs per append, follower; proposer | Allocations |
| --- | --- | --- |
| 1 | 5.3; 5.1 | 3; 4 |
| 256 | 3.3; 3.1 | 0; 1 |

The wrong guess was that the two maps would be the state machine's main cost. They take about 0.2 µs. The largest item
was `strings.ToLower` in `CanonicalEventID`, 0.6 µs per append: it tests each byte for upper case, and random
hexadecimal digits defeat branch prediction. One AND over all bytes replaced it. By itself, in three alternating
runs with the profiler on, that took 3.99, 4.25, 4.01 µs to 3.25, 3.68, 3.41 µs.

| Part of the 3.4 µs | µs |
| --- | --- |
| Event log append: rows, SHA-256, block encoding | 1.6 |
| Index append | 0.5 |
| Event ID lookup (a miss) | 0.5 |
| Stream head lookup | 0.2 |
| State machine: decoding, maps, results | 0.6 |

That is 290,000 appends per second on the loaded machine, short of the goal. The apply goroutine is serial, and
`append-throughput.md` continues from here.

## Restart without truncation

After a restart the logs are longer than the checkpoint. The first design truncated them and replayed the WAL. That
also discards whatever an interrupted snapshot transfer had fetched, and truncating lazily does not help, because the
short WAL is replayed first. Now replay reads the log as of the applied position, compares the events that it would write
with those that are there, and truncates only at a difference.

## Waking subscribers

A single broadcast per batch would wake 1,000 subscribers for each append. Waiting readers register by stream or by
prefix instead, and an event costs one lookup, plus one per distinct prefix length. A watermark does not say which
streams it covers, so the new headers are scanned, unless there are more than 64 events per waiting reader; that
ratio is an estimate, not a measurement. A filtered replay holds back a page that only advances its cursor for one
second. Otherwise each unrelated append would cost each filtered subscriber a round trip.

## Do the tests fail?

A model without indexes or batches runs against the state machine under random appends, altered retries, watermarks,
crashes and snapshots. Eight planted bugs were each caught in one run: trusting an ID hit beyond the applied position,
case-sensitive UUIDs, no contiguity check, ignoring the seal in a retry, followers skipping the ID check, ignoring a
watermark's predecessor, a cursor off by one (all by the model), and reading a mirror without its hash check (by a
dedicated test).
