# Comparing realmlog with NATS and etcd

A ratio to a peer is only as good as the peer's configuration. The first measurements, made before realmlog existed,
set the targets. A search for better settings moved most of those baselines against realmlog.

| Best peer | First measurements | After the search | Configuration |
| --- | --- | --- | --- |
| Catch-up, events/s | 13,000 | 196,000 | NATS with one mirror per site |
| Appends/s | 30,000 | 54,000; 72,000 in a loaded run of 4 s | NATS with 10 streams and 4,096 in flight |
| p99 at 750/s, ms | 4 to 5 | 3.0 | NATS with 1 or 5 streams |
| p99 at 10,000/s, ms | 20 to 39 | 9.5 | etcd with one put per append |
| CPU seconds per million | 260 to 290 | 101 (loaded) | NATS with `GOMAXPROCS=1` |
| Replay, events/s | 330,000 | 292,000 to 367,000 (loaded) | NATS, ordered consumer |
| Bytes per event | 400 | 121 | NATS with S2 compression |

## The search

Each figure is one run on a 32-vCPU machine; append runs lasted 2 s. *Loaded* means a load average of 100 to 600 from
other jobs, and the other runs had the machine to themselves. Differences below about 25% are noise. Settings are written
as the benchmark's arguments: `cores` is `GOMAXPROCS`, and `GOGC` is 400 unless stated.

| Closed loop, 4,096 in flight | Appends/s | CPU seconds per million |
| --- | --- | --- |
| `nats:cores=6` with 1, 5, 10 streams | 21,500; 32,200; 54,300 | 196; 307; 254 |
| `nats:streams=5`, all cores | 36,800 | 253 |
| `nats:cores=3:streams=5:connections=4` | 44,200 | 197 |
| Loaded: `nats:cores=4` with 1, 5, 10 streams | 19,400; 40,900; 40,900 | 126; 112; 130 |
| Loaded: `nats:cores=4:streams=5:connections=4` | 42,200 | 127 |
| Loaded: `nats:cores=1` | 16,100 | 102 |
| Loaded: `etcd:cores=6` with 1, 4 connections | 14,500; 11,100 | 320; 317 |
| Loaded, 1,024 in flight: `nats:cores=1`, `gogc` 100, 400, 1600 | 13,100; 19,200; 15,500 | 130; 101; 125 |
| The same with `cores=2` | 16,000; 18,400; 17,700 | 139; 142; 143 |

Every one of these runs had a p99 above 100 ms. More connections gained nothing. Throughput may rise further beyond
10 streams, which was not tried.

| Open loop, p99 in ms | 750/s | 10,000/s |
| --- | --- | --- |
| `nats:cores=6` | 2.96 | 1,040 |
| `nats:cores=6:streams=5` | 2.96 | 20.2 |
| `nats:cores=2:streams=10` | 3.20 | |
| `etcd:cores=2` | 3.31 | |
| `etcd` with 4, 8 cores | | 12.2; 9.5 |

| Catch-up of 8 sites | Events/s | Live p99 at headquarters, ms |
| --- | --- | --- |
| Mirrors, `cores=6` | 196,000 | 123 |
| Loaded: mirrors, `cores=4` | 137,000 | 242 |
| Loaded: one sourced stream, `cores=4` | 21,600 | 35 |

Mirrors give no merged order and the live p99 would fail realmlog's own limit, but they count as the best peer.

| 500,000 events, loaded | Bytes per event | Replay, events/s |
| --- | --- | --- |
| `nats` | 351 | 295,000 |
| `nats:s2` | 121 | 292,000 |
| `etcd`, defragmented, read with `RangeStream` | 413 | 217,000 |

S2 costs the replay nothing, so only that configuration runs by default.

## Decisions

**One generator and one verifier.** Each peer implements `load.Driver`, so schedule, skew, retries and the comparison of
a replay with the acknowledgements are the code of `realmlog bench`. The first program had compared only counts.

**etcd needs no head key.** The first adapter put the event and a key with the stream's version. Comparing that the
previous event's key exists and the new one does not is the same condition with one put. Its gain was not measured
by itself: CPU seconds per million fell from about 600 to 320, but `GOGC`, `GOMAXPROCS` and the load also differed.

**NATS leaders are spread evenly** over the servers, and the client sends to each stream's leader.

**Sizes differ.** Equal event counts were the plan, but a size that a peer loads in 20 s flatters realmlog's disk use:
29 bytes per event at 120,000 events, with the indexes still in memory, and 41 at 5 million. With the preallocated WAL
the same runs give 446 and 58. So realmlog gets ten times the events, and no system's Raft log counts.

**Election timeouts stay at their defaults.** A shorter one trades outage for spurious elections in any system, so it
has no best value. The failover ratios therefore compare defaults. After a pause, etcd matches realmlog at the same
timeout and beats it at a shorter one. Only the advantage after a kill remains.

| Outage in seconds, three runs, loaded | Kill | Pause |
| --- | --- | --- |
| realmlog, 800 ms | 0.03 to 0.07 | 0.95 to 1.03 |
| etcd, 1 s (default) | 0.98 to 1.29 | 1.07 to 1.52 |
| `etcd:election=800ms` | 0.90 to 1.32 | 0.78 to 1.42 |
| `etcd:election=200ms` | 0.20 to 0.21 | 0.22 to 0.29 |
| NATS, one run | 5.8 | 6.1 |
