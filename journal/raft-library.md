# The Raft library and the driver around it

## Problem

One Raft group per realm, with linearizable reads, and a seeded simulator that runs the production logic.

## Options

| Library | Verdict |
| --- | --- |
| hashicorp/raft | Owns goroutines and wall-clock timers, and has no ReadIndex. It cannot be simulated. |
| dragonboat | Owns storage and transport; last tagged in 2023. |
| etcd/raft v3.7.0, `RawNode` | No I/O. Chosen, unmodified. |

Only etcd/raft was built. Reading its source changed the design in these places:

| Finding | Consequence |
| --- | --- |
| Election timeouts come from `crypto/rand`. | Only leaders are ticked. Followers get `ForgetLeader` and `Campaign` from a seeded timer. |
| With `AsyncStorageWrites`, a node applies only what its own disk has, so a leader with a stalled disk answers nobody. | The storage response is delivered at once, from a log in memory. Only votes and acknowledgements wait for the WAL. |
| A candidate can win without its own durable vote. | Votes are buffered outside the library, and the own vote is required. |
| A sole voter answers ReadIndex before it has committed in its term. | Such requests are held back outside the library. |
| `Progress.Match` never decreases. | See `recovery.md`. |
| Every heartbeat response repeats a probe with entries, and every ReadIndex is a heartbeat. | A repeated append is dropped for half a heartbeat interval. |
| Forwarded proposals give the proposer no outcome. | Forwarding is ours; see `group-commit.md`. |
| A short heartbeat context or a vote without a term panics. | The message decoder refuses them. |
| Every field of a message is a pointer. | Our codec allocates a message and its fields together. |

Because the whole Raft state is in the memory log, a `RawNode` can be discarded and rebuilt at any time. That one
operation serves for the fence after a boot, for stepping down, and for adopting a snapshot.

## Driver

An event loop would add a goroutine hop to every input. Here the goroutine that has the input takes one mutex and steps
the core. A commit on the leader has three hops: to the socket writer, to the follower's WAL writer and back to its
socket writer; a fourth reaches the state machine. Writing to the socket inline would save two, but a TLS connection has
no non-blocking write. `append-latency.md` has the measurement, and `wake-ups.md` the design that later removed the first three hops.

## Idle cost

A profile of idle processes was almost all system calls and scheduler wake-ups. Whole `serve` processes of followers,
`GOMAXPROCS=2`, each pair measured side by side once, on a host with a load average above 100:

| Change | Context switches/s | Share of a core |
| --- | --- | --- |
| Heartbeats run the follower's ticks, in place of its timer | 279–287 to 237–255 | 0.81–0.84% to 0.71–0.79% |
| Half the heartbeat rate after 3 s without an entry, half the connection pings | 226–243 to 168–191 | 0.53–0.55% to 0.43–0.48% |

The leader's process stayed near 1%; it also runs the scheduler. `BenchmarkIdleSecond` showed about 0.3% per node and
no gain from the first change, because five nodes in one process share their wake-ups.

## Review against the library

The final core was read against `raft.go`, `rawnode.go`, `read_only.go` and `log_unstable.go` of v3.7.0. No mismatch was found.

| Contract | How it is met |
| --- | --- |
| With `AsyncStorageWrites`, `Advance` is not called, and responses wait for all earlier writes. | Votes and acknowledgements, also the node's own, wait for the pending record or the one in flight. A PreVote changes no state. |
| A storage response must not precede an append that could still overwrite its entries. | The memory log is changed in the same step. |
| An acknowledged entry was written. | An entry of a later term may replace it before the write. That equals a delayed acknowledgement, and the later term is durable. |
| A new leader counts its whole log as matched. | Its own vote waits for a record that follows those entries. |
| A membership change takes effect before the applied index passes it. | `scanCommitted` precedes the apply response. Each record has the commit index with its entries. |
| The application matches a `ReadState` to its request. | The context has the boot nonce and a sequence, and no barrier joins a group that was sent. |
| Messages share entries with the log. | The library and `memoryLog.Entries` never overwrite a returned array, so links may encode after the step. `Propose` clones its data. |
| A follower in `StateSnapshot` is paused until `ReportSnapshot`. | Each tick reports a failure, which repeats the offer. |

The driver had one fault. A ping precedes a write, so a connection whose buffer filled between two pings had no timeout, and
after a partition it waited for TCP's retransmission backoff. A blocked write now has a deadline. The simulation has no sockets.
