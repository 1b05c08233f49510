# Cost of metrics on the append path

A node takes several hundred thousand appends per second, so metrics must not add much to each one. Positions, links,
disk space and builds already exist as state, and a scrape reads them. Only append outcomes and latency need counting.

`go test ./internal/server/metrics -bench .`, three runs each, on a 32-vCPU machine at a load average near 90:

| Decorator around the backend | ns per append | Allocations |
| --- | --- | --- |
| Counts and times every append | 200, 203, 204 | 1 of 32 bytes |
| Counts every append, times one in 17 (chosen) | 93, 97, 116 | 1 of 32 bytes |

Two clock reads and the histogram were half of the cost. At 1,000 appends/s, sampling still gives a five-minute
percentile 17,000 values. The remainder is the callback's closure and two atomic additions. Counting per batch in each
API would remove most of it, but every API would then have to count for itself; that was not built. The benchmark has
one goroutine, so it does not show contention on the counters.

A scrape of a headquarters node with 40 sites took 9 ms for 34 KB (one run, load average over 200).
The build state is behind a lock that a rebuild can hold for long, so a scrape waits one second and then omits it.
