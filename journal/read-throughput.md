# Read throughput

## Problem

One consumer replayed 1.4 million events/s; the target is 2 million. With 1,000 subscribers at 750 events/s, the leader used six
cores, and delivery p99 was 0.5–0.8 s on a loaded host. A site node has four cores.

Figures are cells of `make bench-interfaces`: five nodes and their clients on one 32-vCPU machine, 293-byte sensor events.

## Replay

The leader spent 1.17 µs per event: 0.58 decoding blocks (parallel), 0.17 encoding and 0.24 writing the socket. The socket has one
writer, so about 4 million events/s is the roofline of this protocol on one connection. In the client, one goroutine copied and decoded each page.

Each row adds to the previous one. The loaded runs (load average 116–257) alternated the variants, twice.

| Change | Million events/s, loaded | Idle machine, three runs |
| --- | --- | --- |
| Before | 0.93, 1.49 | 1.36–1.37 |
| Pages of 8,192 instead of 1,000 events, no page prefetch in the server, buffers that are not cleared | 1.27, 1.19 | |
| Pages encoded in parallel chunks; receiving and decoding as two stages in the client | 1.88, 2.16 | 2.17–2.25 |
| `GOGC=400` in nodes and client (not adopted: it costs memory) | | 2.34–2.38 |

Wrong guess: that longer pages would be enough, because their blocks decode on eight goroutines. They only made up for the
prefetch, which was removed because a stalled subscriber held that page.

The replay's own goroutine was then still the busiest stage: 1.8 CPU-seconds in 3 s, most of it its share of decoding, against
1.0 for the socket writer and 1.2 for the client's decoder. Now the blocks of the page after the next are decoded into the cache in
the background, which a stalled subscriber does not retain. By itself that gave 1.19 to 1.38 and 1.98 to 2.43 million events/s (loaded).
The idle machine showed less, and a cost (three alternating runs; in three of the six its vCPUs waited 3–8 s for the host):

| | Without read-ahead | With |
| --- | --- | --- |
| `realmlog bench replay --events 1000000`, million events/s | 1.93–2.11 | 2.36–2.56 |
| The same, merged order | 1.87–2.12 | 2.38–2.82 |
| Go client cell; the leader's µs per event | 1.98–2.23; 1.19–1.27 | 2.30–2.47; 1.35–1.46 |
| Server-sent events, thousand events/s | 825–947 | 669–875 |
| 10 KiB events | 83–91 | 89–92 |

It was kept for the replay target. The extra CPU and the lower rate of server-sent events, which gained on the loaded host, are not explained.

Not built: sending sealed blocks to the Go client. It would pass the socket roofline and send a sixth of the bytes, but the storage
format would become part of the client protocol.

## Other interfaces

Idle machine, three alternating runs, before the read-ahead:

| Cell | Before | After |
| --- | --- | --- |
| Replay as server-sent events, thousand events/s | 536–553 | 771–911 |
| Replay through the CLI | 444–504 | 699–815 |
| Replay of incompressible 10 KiB events, with one copy fewer in the block decoder | 86–88 | 90–97 |

Hand encoding took the KurrentDB replay from 11–12 to 4.7–6.1 µs of the leader's CPU per event (loaded).

## Many subscribers

Wrong guess: that encoding each subscriber's own copy was the cost. Encoding and conversion were 15% of the profile. The cost was per
page: a read barrier, a merge setup, wake-ups and a socket write. A faster node sent shorter pages and used more CPU.

Two changes address that. Live pages need a majority round trip only once a second. And a node starts at most 25,000 waiting reads per
second, so further events are batched. Idle machine, 1,000 subscribers, three runs:

| | Leader's µs per delivery, before; after | p99 in ms, before; after |
| --- | --- | --- |
| Go client | 7.85–7.92; 3.69–3.76 | 30–40; 45–46 |
| Server-sent events | 9.46–9.51; 5.61–5.77 | 28–48; 48 |

So the CPU halves, and an idle machine with cores to spare pays about 15 ms. On the loaded host p99 fell from 492–819 to 84–132 ms.
There the rate limit by itself saved 15% of the CPU (2.99 to 2.54 and 3.64 to 3.09 µs) and did not change the latency measurably.
A lone subscriber on a node that is over the limit is delayed like the others. Sharing encoded pages was not built, because
encoding is the smaller cost.

## Gaps that remain

| Cell | Profile |
| --- | --- |
| Cold stream, about 330 µs for up to ten events | One event needs its block's columns decoded: 16% unpacking numbers, 12% zstd, 13% opening and reading the file. Smaller blocks would cost disk and uplink bytes |
| Type filter that matches 1%, 14 µs per event | Every block has a match, so every block is decoded |
| HTTP append, about 100 µs | 43% in net/http outside our handler, 22% in system calls overall, 3% decoding JSON |
| Import, 92,000–98,000 events/s | The client needs 5.6 µs per line (loaded), because it checks the whole file first, and it has one batch in flight to keep the order |

## Second pass

Five 7-core nodes on 18 vCPUs of a busy host: two runs before and one after, so only large differences count.

| Change | Cell, thousand events/s | Before | After |
| --- | --- | --- | --- |
| A page's first chunks are written while later ones are encoded | HTTP replay | 820, 842 | 1,120 |
| | Server-sent events | 993, 1,110 | 1,380 |
| | CLI replay | 734, 995 | 1,070 |
| An import parses in parallel, copies base64 once less, and overlaps batches that share no stream (not measured apart) | 10 KiB | 5.2, 5.5 | 10.0 |
| | 1 MiB | 0.049, 0.057 | 0.080 |
| | Sensor readings, whose batches share streams | 85, 100 | 113 |

Two gaps were partly the benchmark's. The first interface filled the index cache for the others, and the HTTP cell included opening
1,000 connections. Both now have a warm-up, so their figures are **not comparable** with earlier ones: cold streams 24,000/s through
the Go client against 34,000/s, and an HTTP append p99 of 37 ms.

- JSON replay spends 28% of its CPU time checking that payloads are JSON.
- Filtered replays spend 77–89% decoding blocks, on the half of the cores that reads may use.
- 50,000 instead of 25,000 live pages per second did not lower the delivery p99: 143 against 134 ms, one noisy run each.

## Filtered replay

A type that matches 1% has about five events in every block, so 229,000 events/s is a scan of 23 million. Reading
those five costs 47 µs, against 145–165 µs for the whole block. The profile of `BenchmarkLog/range_one_percent_type`
is flat: 24% unpacking numbers, 21% opening, reading and checksumming, 15% zstd, 15% stream references.

Two small changes were built and not kept. Loaded host, µs per block, the minimum of 150 passes, three alternating runs:

| Change | Every 100th event | Every 16th |
| --- | --- | --- |
| Before | 46.3–46.9 | 53.5–55.2 |
| Numbers that are stored once per stream are looked up instead of expanded | 43.8–47.8 | 49.2–54.7 |
| Also a fast path for one-byte uvarints | 44.2–45.7 | 52.3–58.2 |

Together they gain about 4% at one density and nothing measurable at the other.
