# One memory budget

## Problem

The budgets for HTTP bodies (192 MiB), large gRPC requests (48), waiting streams (64), forwarding (128, twice) and pages (256) were independent and fixed.
Nothing counted connections, calls, unsent results, or the 1 MiB that each call could send unasked. With 2,000 clients that sent 1 MiB, a node
[peaked at up to 1,712 MiB](grpc-review.md#memory) within 12 s, without filters, and nearly every run had an election.

## Design

One budget takes half of the heap limit. A single pool would let idle connections exclude requests, and let a holder of one kind of memory
wait for another kind forever. So each class has a guarantee, and borrows the rest. A request that must grow first gives up its class, or many half-received ones would block each other.

A heartbeat needs no class: a request of up to 4 KiB is part of its call's reservation, and its stream stays open.

A large request keeps its reservation until it is answered. Releasing it after decoding would let the node receive further ones only for consensus to refuse them.

Consensus still has its own limits. They bound latency and the Raft log, and its core takes no locks.

## Flow control windows

gRPC accepts a stream's whole window before any handler runs, so a bound needs a small window. Reading a whole message at once extends the window to that
message. Progress is therefore observed on the connection, and no longer per chunk.

One client with 3,072 appends in flight, TLS, 4-core nodes; thousands per second, alternating with eaad2ed:

| Window | This design | eaad2ed |
| --- | --- | --- |
| 64 KiB on all connections, with batches of up to 1 MiB | 295, 302, 309 | 394, 400, 406 |
| 1 MiB on 32 connections, on a contended host | 211, 272, 291 | 197, 201, 225 |

Wrong guess: that larger batches would make up for the window. They took more CPU time on the node, and the client now uses them only after a slow send.

gRPC has one window size per server, so a node runs two servers behind one listener. A busy client that connects after 32 others gets the first row's
rate. Two alternatives would follow the load instead, and were not built. Several streams per client would help only the Go client, and weaken its congestion window. Extending one stream's window needs an unexported gRPC method.

## Result

2,000 Go clients sent 1 MiB appends for 10 minutes to five nodes with TLS, an fsync delay of 8 ms and `GOMEMLIMIT=1GiB`, which is the limit of a 2 GiB node with
full filters. The host had a load average of 40 to 180 on 32 cores, and the data was on a tmpfs. One run: 42,665 verified appends, no election, and a peak of 1,051 MiB. Full filters would add 512 MiB.
No cgroup enforced a limit. 224 calls were refused as `unavailable` after waiting for over a minute; their cause was not examined.

## Windows of calls that do not receive

A review of every wait in a handler found three in which a client could fill its call's window without a reservation. One connection may have 8,192 calls with 1 MiB each.

| Wait | Change |
| --- | --- |
| An `AppendStream` whose client does not read its outcomes | The window counts as a `waiting_request`. Without room, the connection is closed. |
| The same in a KurrentDB `BatchAppend` | The same |
| A call with one request, such as a subscription, whose client sends further messages | The node reads the end of the input before the handler runs, and refuses a second message |

Charging every call its window was rejected: a 2 GiB node would hold 1,600 Go clients instead of 4,900, and one client 128 subscriptions.

## Ended streams and socket buffers

gRPC queues the status of a call behind its unsent answers, and accepts a window of input until then. Each answer of a bidirectional call now carries a reference to one empty buffer.
When the handler returns, the window is charged to `call` until gRPC frees the last reference. `waiting_request` was the wrong class: it is full exactly when streams are refused, so each refusal would have closed its connection.

Fixed socket buffers were rejected. 256 MiB for 4,900 connections are 53 KiB each, which limits a replay to 18 MB/s at a round trip of 3 ms.
The node reads `SO_MEMINFO` of all client sockets once per second instead, and resets the connections that have transferred nothing for longest. So that limit can be exceeded for a second.

**Still without a reservation:** the window of a restore, which needs an administrator, and up to one connection window of 4 MiB in the refused calls of a client that does not read its socket at all.

## One table

With 2 GiB, the limits outside the clients' half summed to about 1,200 MiB, and to 1,800 with an archive, for a remaining heap of 512.
Reading them found three more gaps: a write to the WAL copies its entries twice, the entries kept for a follower came on top of the log's limit, and each log's checkpoint had a page cache of 32 MiB.

`memory.DivideMemory` now derives them all. The Raft log, the memtables and the other caches reach their former sizes with 4 to 8 GiB. A shared pool with reservations would use the memory better,
but the consensus core takes no locks, and a cache that yields to the Raft log needs eviction from outside. The archive's share comes mostly from the clients, of which headquarters has few. With 2 GiB it uploads one log at a time instead of three.

The leader drops forwarded batches beyond its limit, and four followers could each send it twice that limit. A follower now has at most a quarter of it in flight.
The test of that found another bug: a follower with eight or more lost batches and no further proposal sent no barrier, so they ended as `outcome_unknown` after 10 s.
Its fix changed the simulated schedules, and none of the 20 seeds of `TestSimulationNoticesPlantedPlacementBugs` then found one planted bug. The simulation verified only
a tenth of the placed watermarks. It now verifies all, for 9% more CPU time over 16 seeds, and the unchanged test passes.

**Not counted:** build state, which grows with the wants and runs, and the windows of links and transfers, which are bounded per peer.

## With an enforced limit

The same load at bb0528a, once, on a 32-vCPU virtual machine without swap. Each node had 4 cores, a cgroup of 2 GiB and its data on the shared disk.
Full filters need 400 million events, so a tmpfs file of 512 MiB in each cgroup took their memory instead. That leaves out the disk reads for unfiltered IDs.

```sh
realmlog bench append --clients 2000 --concurrency 2000 --payload-bytes 1048576 --sync-delay 8ms --duration 10m --tls
```

36,177 appends were verified, with no OOM kill, no election and a peak of 1,055 MiB. At 56 appends/s the median wait was 33 s.
618 calls ended as `unavailable`, after a median of 98 s. This run predates the table of limits, and was not repeated.

## Refusals of large appends

**Wrong guess:** that a full `waiting_request` refuses them, which starts the client's retry timeout. A log of every failed attempt had no `overloaded` at all.
The refusals came from consensus. Five nodes admitted 32 MiB each, the leader dropped the forwarded batches beyond its limit, and a follower refuses a dropped batch after 5 s.
The retry waits for its turn again, for longer than the retry timeout, so a second refusal is final.

Two changes were measured together: the limit on a follower's bytes in flight, and a `large_request` class that shrinks while others wait and answers take over 1.5 s.
Without the second, the excess would wait on the follower, where the same 5 s apply. One run each of 10 s and 35 s of draining, with `site-node.sh` and no cgroup:

| | Verified appends | Attempts refused by consensus | Attempts that the client's change of node ended | Failed calls | Peak, MiB |
| --- | --- | --- | --- | --- | --- |
| 0185389 | 2,750 in 42 s | 110 | 27 | 0 | 1,021 |
| With both, and the table | 2,558 in 45 s | 0 | 189 | 0 | 911 |

These runs are too short for a second refusal, so they show only that its cause is gone. The rate was 13% lower, and the further changes of node were not examined.

## The resulting reservations

| Class | Reservation | Guaranteed; maximum with 2 GiB, MiB | Without room |
| --- | --- | --- | --- |
| `connection` | 40 KiB | 32; 192 | The connection is closed |
| `call` | 16 KiB, which covers 4 KiB each of request and gRPC metadata; further metadata; a KurrentDB filter's compiled expression | 32; 256 | `overloaded` |
| `small_request`, up to 256 KiB | Twice its size | 16; 96 | It waits |
| `large_request` | Twice its size, until it is answered; the class shrinks if that takes 1.5 s | 48; 64 | It waits |
| `waiting_request` | Its flow control window | 16; 128 | `overloaded`; if a stream waits to send answers, its connection is closed |
| `result` of an `AppendStream` | 512 bytes from the 17th unsent one | 16; 32 | The stream waits |
| `forward` to another realm | Its size, at least 64 KiB | 16; 128 | `overloaded` |
| `read` | A page, build list, output or run log, until it is sent | 32; 256 | It waits. Small pages do not: they share an overdraft of 16 MiB, each below 1/32 of what is left. Larger single reads may have 4 MiB of it, as shorter pages, while 4 MiB stay unused |
| `replay` | The same for bulk replays | 16; 128 | It waits |

- **Clients.** A Go client has one connection and two calls, and one more call per subscription. So a 2 GiB node holds 4,900, and
  a realm 14,000 with two of five nodes down. More memory raises mainly the first two classes.
- **Fairness.** Waiting clients take turns. Where a class refuses, one client or realm gets at most half of what the others leave.
- **Waiting.** An `AppendStream` waits without a limit. Any other request is `overloaded` after 5 s.
- **Clients that do not read.** From a quarter of `read` unsent, pages are cut after 1 MiB, and those of subscriptions after 32 KiB.
  If others wait while three quarters of a class are unsent, the node closes the connection with the oldest unsent bytes, once
  those are a second old. Within the older half of the class, it spares those whose sockets send as fast as their links allow. The Go client resumes its calls.
- **Windows.** A gRPC call can send 1 MiB ahead on 32 connections of a node, and 64 KiB on any further one. There, a burst above 64 KiB takes
  one more round trip. A window counts while its call waits, or has ended with unsent answers.
- **Socket buffers** are measured each second. Above their limit, the longest stalled connections are closed.
