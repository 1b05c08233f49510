# Overload and the memory of requests

## Problem

At twice its capacity a realm kept its throughput, but appends waited up to a second and the node refused almost none.
`bench append` now reports each outcome apart. Figures are from 18 reserved vCPUs of a busy host, with one disk for all nodes.
Runs last 2 to 3 s. Rates divide by a time that includes the final drain, so they understate a run with a long queue.

## Small events through one Go client

Five nodes, `--node-cores 1 --streams 2000000`; capacity 111,000–133,000/s. Each row adds to the previous one.

| | Offered/s | Accepted/s | Accepted p50, ms | Refusals by the node; by the client |
| --- | --- | --- | --- | --- |
| Before | 320,000 | 121,000 | 334 | 15,000; 520,000 |
| A limit from Little's law, and refusal before decoding | 270,000 | 93,000 | 416 | 0; 311,000 |
| The client sends `queue_delay_ms` | 266,000 | 127,000 (96%) | 73 | 270,000; 0 |
| The same at a later commit, three runs beside a fault run | Twice the capacity | 74%, 78%, 65% | 84–96 | 241,000–295,000; 0–24,000 |

Wrong guess: that a lower limit in the node would suffice. A node without spare CPU reads one flow control window per scheduler
round, so its own queue is short and the backlog is in the client. A larger window would expose it, but every waiting large request
holds one window.

The last row missed the 80% that the long queue used to keep. Three 2-core nodes kept 75% with a lagging generator (one run).

### The client refuses its backlog

Wrong guess: that refusals used up the leader's core. They took 8% of its profile, and it was 72% busy, against 80% in a closed loop.
The probable limit is the window: it holds about 3,000 appends, of which the node accepted only about 1,024 from a backlogged client.

A client alone cannot tell overload from a slow link, but a refusal tells it. For a second after one, it now queues only 2,048
appends. Twice the capacity (106,000–166,000/s, from a closed loop just before), beside a fault run:

| | Share of the capacity, % | Accepted p50, ms | Most refusals |
| --- | --- | --- | --- |
| One client, before | 60, 68, 71 | 84–96 | By the node, after 77–83 ms |
| One client, after | 80, 99, 102, 104, 111 | 41–59 | Over 94% by the client, after 0.1 ms |
| Four clients, before | 90 | 187 | By the node, after 164 ms |
| Four clients, after | 86, 94, 98, 103 | 92–154 | 33–79% by the client, the others after 45–129 ms |

The 80% is relative to the highest capacity of all runs. A first version that also limited the queue to 4 MiB kept 70% (the
generator lagged by 313 ms) and 93%. Letting the node accept 2,048 instead of 1,024 kept 89–107%, and 3,072 kept 73–96%: no gain.
A closed loop of 16,384 callers with retries had 116,000–136,000/s before and 123,000–131,000/s after.

## Large events

Three 4-core nodes, `--sync-delay 10ms --payload-bytes 16384 --incompressible`, twice the capacity of 6,100–6,900/s, three runs:

| | Share of the capacity | Accepted p50; p99, ms | Refused p50; p99, ms |
| --- | --- | --- | --- |
| Go client | 96–102% | 57–60; 112–130 | 0.5; 2–12 |
| HTTP | 95–103% | 59–158; 123–232 | 0.5–0.7; 20–43 |

All refusals were the node's, and no run had an election.

HTTP on 1-core nodes used to collapse: 17% of the capacity, a p50 of 9 s, 19,600 open files and an election. With small events the
node ran out of file descriptors and exited. Hence the connection limit. With 16 KiB events three such nodes now keep 41–56%, a **miss**:
net/http outside our handler takes 35% of the core, and a refusal still pays for that. Small events were not measured again.

## An enforced limit of 2 GiB

`make bench-memory`, cgroup version 1. Each node derived its heap limit of 1 GiB by itself. The kernel killed a node under 256
concurrent 8 MiB appends, both as unary gRPC calls and from Go clients: `RecvMsg` buffers a whole message before any of our code runs.

gRPC has no public hook between a message's length and its bytes. Counting in its buffer pool could only block a connection, which
deadlocks on partial messages. So `budgetedStream` reads from the transport stream, through exported methods of an internal type.
Its test fails if a gRPC upgrade removes them.

| Load, one run of 3 s | Peak MiB |
| --- | --- |
| 2 million streams; 1,024 stalled readers; 1,000 subscribers | 490; 647; 426 |
| 16,384 writers; 256 writers of 1 MiB | 507; 843 |
| 256 writers of 8 MiB: HTTP; unary gRPC; Go clients | 1,043; 672; 1,044 |

A waiting stream still holds its window of 1 MiB, so well over 1,000 clients that all send large appends can exceed the limit.

With 1 MiB events the leader took its saturated disk for a stalled one, and transferred its role after 2 s in both runs. Writing
32 MiB now resets that timer.

## Elections under all loads together

All loads together caused no OOM kill, but the term rose in three of four runs, and the fourth completed only 24 calls in 5 s.
The leader logged its successor 0.8 s late. Execution traces showed three causes of late heartbeats:

1. **HTTP bodies.** Their handlers took 55% of the leader's CPU time, and 300 to 800 goroutines were runnable. All 256 bodies
   doubled their buffers until the budget was exhausted, so most were refused after much copying, and were then read to their ends.
2. **The consensus mutex.** Read barriers, status calls and admission checks queued at it, and the timer waited for up to 635 ms.
3. **Garbage collection.** The budgets add up to more than the heap limit: up to 500 MiB in gRPC's receive buffers, 400 MiB of
   pages, 140 MiB of Raft log, and the requests with their copies. With a live heap of 1.4 GiB, collections followed each other
   without a gap, and single allocations waited 100 to 300 ms in `gcStart` and `gcMarkDone`.

Each row adds to the previous one. Runs last 5 s.

| | Runs with an election | Calls completed | Peak MiB |
| --- | --- | --- | --- |
| Before | 4 of 6 | 24, 73 | 1,102–1,193 |
| Only one request at a time waits for the consensus mutex | 1 of 4 | 10–1,887 | 1,537–1,726 |
| A large body reserves its whole length, and discarding is limited to 256 MiB/s | 1 of 4 | 16–140 | 1,351–1,546 |
| The heap limit follows the live heap up to 1,408 MiB; 48 instead of 96 MiB for large requests per interface | 0 of 16 | 3,386–17,512 | 1,510–1,644 |

The two changes of the last row were not measured apart. Its price is 400 MiB more at the peak.

**Open** at that time; [grpc-review](grpc-review.md#memory) continues with the filters and the waiting streams:

- The election of the third row was a transfer: a leader without spare CPU took itself for stalled. That rule is unchanged.
- The live heap still reaches 1,270 MiB at times. A fixed `GOMEMLIMIT` does not rise. Index filters at their full 512 MiB would not fit beside this peak.
- Two runs of 20 s failed. In the one that was examined, the term was unchanged, but a Go client used up its retry timeout and
  returned `outcome_unknown`, which the benchmark does not accept.
- Small appends share their admission with large ones: the 16,384 writers alone complete 1.2 million calls.

## A very slow disk, and a test that sampled the wrong instants

The overload test on a real process failed in CI: no HTTP append was refused within two minutes. Twelve concurrent copies under the race
detector reproduced that once. In that run gRPC had 61,000 refusals, and the 19 HTTP appends took 5 to 10 s each, apart from the first: 8 were acknowledged and
11 were `unavailable`. That shows two faults.

**The test sent one HTTP append at a time.** Each left when its predecessor's batch had just committed or timed out, which is the one instant
with free capacity: refused gRPC writers sleep for 100 ms. It now sends one every 100 ms without waiting, and fails on an unexpected status. The gRPC load,
the disk delay and the timeout are unchanged. Ten passes without the race detector had not shown the fault.

A review with planted bugs found that the test now usually ends before any append times out. Under the race detector, only the old one noticed a wrong
code for either timeout. `TestStalledDiskCommitsOnlyProposalsWithAnUnknownOutcome` covers both, in virtual time.

**The node admitted appends that could only time out.** Its latency target was twice the latency with a short queue, without a bound.
From 2.5 s on, that exceeds the queue timeout of 5 s. The target is now at most 4 s. These are the 300 HTTP appends of seconds 20 to 50 in four concurrent runs of
that test, with a sync delay of 1 s, the race detector and a loaded host:

| | Acknowledged | `overloaded` | `unavailable` or `outcome_unknown`, after a timeout |
| --- | --- | --- | --- |
| No bound | 38, 33, 51, 40 | 248, 255, 192, 167 | 14, 12, 57, 93 |
| At most 4 s | 49, 33, 43, 39 | 251, 267, 257, 261 | 0, 0, 0, 0 |

## The resulting thresholds

After a timeout or `overloaded`, the Go client halves its appends in progress for that realm, and raises the count with each answer.
The others wait in the client, at most 2,048 for a second after a refusal. One whose context ends there is never sent.

A node queues a burst, but refuses earlier once every append has exceeded its *latency target* for twice that target and at least 0.2 s.
The target is twice the usual latency plus 40 ms, and at most 4 s. The node then admits what it can commit within the target, and at least
128 appends, or 2,048 that total under 4 MiB. An `AppendStream` whose `queue_delay_ms` exceeds 40 gets about 1,024 in progress.

- Heartbeats, other small events of runs and workers, and the scheduler's decisions come first. They may exceed the node's limits by half.
- An `AppendStream` with at most four small appends in progress may exceed them by a quarter.
- An append that has waited behind a stall is refused as `unavailable` if its connection has closed, or its gRPC deadline or `timeout_ms` has passed.
- After refusing an HTTP body of 256 KiB or more, a node discards the rest for up to 2 s and closes the connection.
