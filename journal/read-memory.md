# Memory of reads

## Problem

A site node has 2 GiB. It admitted 16,384 reads of up to 8 MiB each, and a stalled subscriber held three pages. Pages shrank
under pressure, but only by their count of events, and single reads were not counted.

`TestStalledReadersUseBoundedMemoryAndBlockNoOthers` stalls 360 gRPC and HTTP reads of 1 MiB events. The node's live heap was
**6,414 MiB** before and **300 MiB** after (one run each).

## What grpc-go 1.86 does

| Source | Finding | Consequence |
| --- | --- | --- |
| `http2Server.write`, `writeQuota` | `SendMsg` and unary handlers return once the message is queued. Any size is admitted while less than 64 KiB is queued | A limit on running handlers bounds nothing. The charge ends when gRPC frees the buffer |
| `loopyWriter` | Trailers queue behind data | Ending a stalled call frees nothing. Only closing its connection does |
| `loopyWriter.run`, `preprocessData` | Buffers are not freed when the connection closes, or when they arrive after their stream's reset | Closing a connection releases its charges, and a runtime cleanup covers the other case |
| `mem.NewBuffer` | A buffer of up to 1 KiB is never returned to its pool | The smallest buffer has 2 KiB |
| `sizedBufferPool.Get` | It clears the whole capacity | An own pool; clearing was 4% of the leader's CPU with 1,000 subscribers |
| `defaultServerMaxHeaderListSize` | 16 MiB per call, before authentication | Limited to 64 KiB |
| `SetTCPUserTimeout` | It skips a wrapped connection, as both of our ends now have | Accepted: keepalive pings close a dead connection |

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Reserve 8 MiB per call | 32 idle subscribers would use the whole budget |
| Reserve per page, and refuse when full | Stalled clients would then block everyone else indefinitely |
| Small pages alone | A page has at least one event, so 16,384 calls still hold 16 GiB |
| A send timeout | It also disconnects a paused `replay --follow \| less` on an idle node, and bounds nothing until it expires |
| Reserve per page, queue when full, evict the oldest unsent page if a read waits | Chosen |

The first draft shrank pages and evicted by total use. Then 27 healthy concurrent reads, which only reserve, would have shortened
other clients' pages and disconnected one on a slow link. Both rules now count only pages that were read and are unsent.

Events refer to decoded blocks of 256 KiB, so a page of one event can retain far more than its size. Each page is therefore
encoded completely, and its events are cleared, before the first write that can block. `TCP_NOTSENT_LOWAT` limits the kernel's share.

## Costs and limits

- Eviction closes a connection that healthy calls may share. The Go client resumes them.
- While new clients keep stalling, each 256 MiB of their pages delays the reads behind them by a second.
- Requests that gRPC is still receiving, backups, and the logs and lists of builds are outside the budget.
  Large appends later got [a budget of their own](overload.md#an-enforced-limit-of-2-gib).
