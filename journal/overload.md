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
holds one window. The client could drop its backlog itself, but cannot tell overload from a slow link. Neither was built.

The last row **misses** the 80% that the long queue used to keep. Its difference from the row above is not explained.
Four clients kept 84% at a p50 of 150 ms, and three 2-core nodes 75% with a lagging generator (one run each).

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

**Open:** all loads together caused no OOM kill in five runs; the three with a recorded peak had 1,102, 1,109 and 1,193 MiB. But the
term rose in three of the four runs after that change, and the fourth completed only 24 calls in 5 s. The cause was not investigated.
