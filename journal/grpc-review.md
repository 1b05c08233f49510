# The servers and the client against gRPC and net/http

The code was read against the source of grpc-go v1.86.0, and against the documented behavior of net/http.

## Mismatches

| Library behavior | Fault | Fix |
| --- | --- | --- |
| `Invoke` decodes the reply and then waits for the status. The standard codec resets its target; vtprotobuf's code merges. | A read that failed between the two was retried into the same message, and **returned every event twice**. The gap is so short that no fault test had reported it. | `wire.Codec` resets its target. |
| A unary request is received and decoded before any interceptor. | Without credentials, one `ApplyJobs` of 16 MiB could decode to 8 million jobs. | 1 MiB for such requests. `ApplyJobs` is served as a stream, like `Append`. Both interfaces count jobs while or before they decode. |
| The real `RecvMsg` ends the call at its first error. | Ours did not, so discarding a refused KurrentDB append parsed payload as a message header. It also reserved request budget without credentials. | Discarding reads bytes, not messages. |
| | A unary append over a size limit got a status without an `Error`, which means an unknown outcome. | `too_large`. |
| net/http accepts 1 MiB of headers. | 8,192 connections could hold 8 GiB. | 64 KiB. |
| `ServeMux` redirects a path with `//`. | `curl --json` appended nothing and exited with 0. | `not_found`. |

## No mismatch

- Each stream has one sending and one receiving goroutine. `WriteStatus` from a timer takes the stream's header mutex.
- `Marshal` copies or passes ownership, and `Unmarshal` copies before gRPC frees its buffers.
- Transparent retries stay on despite `WithDisableRetry`, but only for a stream that the server has not processed, as after a GOAWAY.
  An append stream sends nothing before its response headers, which end those retries.
- The client pings after 10 s, and the server permits 4 s.
- gRPC sets `TCP_USER_TIMEOUT` only on a bare `*net.TCPConn`, so not on ours. Keepalive pings and the router's probes find a dead peer.
- The connection window is returned on receipt, so only stream windows bound memory.

gRPC still has no public hook between a message's length and its bytes: a tap handle sees only headers, and a stats handler sees whole
messages. `budgetedStream` keeps its type assertion, on which every append in the package's tests depends.

## Memory

All figures are from a host with a load average of 80 to 235 on 20 cores. No cgroup enforced a limit: the nodes were built to assume
2 GiB, and the figure is the peak resident memory.

| Load | Before, MiB | At most 64 waiting streams, MiB |
| --- | --- | --- |
| 256 Go clients with 8 MiB appends, 5 s | 1,146; 1,156 | 899; 922 |
| 2,000 Go clients with 1 MiB appends, 10 to 12 s | 1,701; 1,702; 1,987; 2,225 | 1,292; 1,304; 1,375; 1,394; 1,712 |
| All loads of `make bench-memory`, 20 s | 1,527; 1,529; 1,619 | 1,414; 1,435; 1,473; 1,498; 1,514 |

A further stream ends with `overloaded` once its earlier appends are answered. So the client can report the rest as refused, and it
opens a new stream without ending its other calls.

Wrong guess: that this would leave 64 MiB in gRPC's buffers. Heap profiles had 126 to 1,028 MiB, because a refused stream has already
received its window, and gRPC leaves those frames to the garbage collector. An eightfold backoff for large appends gave 1,144, 1,280
and 1,305 MiB, against 1,375, 1,394 and 1,304 in alternate runs. That did not pay for its delay, and was dropped. A smaller window would
limit small appends too.

The heap limit now rises only while the heap and the mapped index memory stay within 13/16 of the memory. With 512 MiB of filters
counted but not allocated, all loads peaked at 1,147, 1,200, 1,214 and 1,484 MiB, which is 1,659 to 1,996 MiB with the filters. Such a
node is back at the fixed limit that [delayed heartbeats](overload.md#elections-under-all-loads-together); one of these four runs had an election.

## Stalled clients and full ports

A stalled upload held its share of the 48 MiB for 2 minutes; it now ends after 10 s without progress. To see progress, a large gRPC message
is read in chunks. gRPC then no longer extends the window to the whole message, so it moves at most 1 MiB per round trip, as small appends do.

Closing every connection beyond the limit would turn a burst of HTTP appends into unknown outcomes. So new connections wait while
others keep ending, and are closed once none has ended for 250 ms. An error response would cost a TLS handshake each.

## Open

- With 2,000 clients, nearly every run had an election, before and after. Their status probes queue at the consensus mutex: one profile had
  4,514 goroutines there. It was not measured on a quiet machine.
- All loads for 20 s gave `outcome_unknown` in every run, before (50 to 2,079 calls) and after (114 to 8,848), so that benchmark
  still fails. Most sampled calls had an attempt with an unknown outcome, and were then refused for overload until their retry timeout. That answer is correct.
- `subscribeToStream` and `subscribeToEvents` had the same shape. A generic function needed seven parameters to save about as many lines.
  They later became one `serveSubscription` over an interface of three steps, which states the sequence once but is not shorter.
