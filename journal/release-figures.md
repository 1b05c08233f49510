# Figures of the first two releases

These sections were measured on the release or shortly after it, before the checksums of Raft entries, the keyed index of event IDs and the present control plane and live path of headquarters.
The first two [cost](fix-costs.md) about 4% of the append rate. Unless stated, events are `--payload uniform`, of 30 bytes on disk.

## Catch-up

40 five-node sites reconnect together with 5 million events each, under 30,000 live events/s on 2 million streams and 8,000
live runs. Uplinks are uncapped, and every site, node of headquarters and client has a separate machine.

```sh
realmlog bench catchup ROLE --sites 40 --events 5000000 --runs 200 --baseline 30s --payload uniform \
  --tls --cert-dir DIR [--consumers 1] [--hq-storage-nodes 10]
```

| One value per run | 5 nodes | 15 nodes |
| --- | --- | --- |
| **Slowest site replayable, s** | **62.7, 38.1, 41.9** | **13.5, 13.9, 14.8** |
| Target, s | 35: missed | 15 |
| One consumer has replayed all, s; target 45 | 78.8, 40.9, 43.8 | Not measured |
| Live p99 at headquarters before, ms | 13.0, 9.5, 9.7 | 13.4, 11.0, 25.6 |
| The same during the catch-up | 26.4, 14.1, 14.6 | 15.9, 16.5, 27.8 |
| Worst site's p99 during, ms | 44, 34, 16 | 12, 14, 17 |
| The [gate](../benchmarks/README.md#catchup) held | no, no, **yes** | **yes, yes, yes** |

No run had an election or a lost lease, and a node used at most 960 MiB. On busier machines, five nodes took 58 and 63 s, and fifteen 17 s.
Five voters store the backlog themselves, so it slows down whenever commits do; storage nodes avoid that. The network allows 14 to 24 s on five nodes and 5 to 9 s on fifteen
([profile](background-scheduler.md)).

![Backlog and live p99 during the second run on five nodes](../docs/catchup.svg)

| Variation, one run each | Nodes | Slowest site replayable, s | Live p99 at headquarters before; during, ms |
| --- | --- | --- | --- |
| Backlogs of 0.5 to 9.5 million; 4 sites violated the gate | 10 | 29.2 | 11.8; 15.2 |
| One-node sites, five per machine, no runs | 5 | 28.3 | 7.5; 12.2 |
| The same with `--payload varied`: 49 bytes per event | 5 | 40.7 | 23.2; 16.8 |
| The same as the second, while one follower runs a quarter of the time; target 25% longer | 5 | 64.1: missed | During: 13.5 |
| The leader and a follower are killed 15 s after the heal | 5 | 82.3 | During: 77, missed; slowest append 184 |
| 199 one-node sites × 5 million at `--rate 150`; target 90 s | 15 | 78.6 | 19.1; 28.7 |
| One one-node site with three days: 194 million events | 5 | 179 | The gate held |

## Replay

Five nodes hold 200 million events of 40 sites, on separate machines.
Single consumers and groups started with an empty page cache, and matched the sites' acknowledgements ([method](../benchmarks/README.md#replay)).

```sh
realmlog bench catchup ROLE --sites 40 --events 5000000 --nodes 1 --rate 100 --hq-rate 100 --payload uniform
realmlog bench replay --endpoint hq1:7500 --stored-digest COUNT:SUM [--reuse-buffers]
```

| One value per run | Result | With TLS | Target |
| --- | --- | --- | --- |
| One Go consumer, merged order, million events/s | 5.8 | | 5 |
| The same with `ReuseBuffers` | 6.5, 4.7 | 7.7 | 5: missed once |
| A [group](../docs/groups.md) by origin on 8 machines, million/s | 17.5, 23.0 | Not measured | 20: missed once |
| With 4 cores on seven of them, 100 million events: by origin; by stream | | 13.6, 12.0; 2.1 | 20 by origin: missed |
| 30 million real events: one consumer; that group by origin | 6.3; 16.3 | | 5; 20: missed |
| Python through [Arrow](../docs/analytics.md) with zstd, million/s; real events | 1.1, 1.2, 1.4, 1.4; 0.9, 1.9 | | 2: missed |
| CPU of all nodes per event of one consumer, ns | 250, 254, 427 | 197, 235 | 150: missed |
| Append p99 beside 20 full replays, times its usual value | 2.2, 2.4 | | 2: missed |
| The same beside 20 replays that match 6%; 0.6% | 1.3; 1.9 | | 2 |

Python and the 20 replays verified only the order. Smaller, later runs, as median and range:

| Measurement | Setup | Result |
| --- | --- | --- |
| [Python](arrow-and-parquet.md); with eight threads, million/s | One machine | 2.0 (1.8–2.1); 4.4 (4.0–4.8) |
| [CPU per event](bulk-replay.md#profiles-of-the-misses), ns | One machine | 113 (85–117) |
| [p99 ratio](replay-interference.md), 20 full replays; without decoding | Three 4-core nodes, experimental build | 1.2 (0.9–2.2); 1.7 (0.9–2.6) |
| The same with Arrow | One machine | 1.5 (1.2–1.6) |
| [That ratio](replay-one-machine.md) for Go with TLS; matching 6% of real events | One busy machine, 400,000 events | 1.6 (1.6–2.0); 2.2 (1.8–2.7): missed |

There, Python read 0.3 million/s with or without TLS, and a consumer ended within 30 ms of a catch-up of real events.

On one machine, `bench replay --corpus FILE --events 2000000 --batch-events 1000 [--tls]` repeats a [real data set](../docs/capacity.md#uplink) and replays it from the page cache, in about 0.3 s:

| Data set | Million events/s | With TLS | Server CPU per event; with TLS, ns |
| --- | --- | --- | --- |
| Greenhouse climate | 7.0 (6.0–7.3) | 7.0 (6.3–7.3) | 70; 95 |
| Retail orders | 8.4 (7.6–8.9) | 8.3 (7.9–9.1) | 80; 125 |
| Service logs | 6.1 (5.6–6.5) | 5.3 and 6.5, two runs | 130; 190: missed |

## Appends and failover

One machine, with appends for 3 s. All rows but the first two are from a contended host.

| `realmlog bench` | Unit | Result |
| --- | --- | --- |
| `append --concurrency 3072`, four runs | Thousand/s | 374 (367–393) |
| | CPU seconds per million | 23.4 (22.6–23.5) |
| The same with the default, varied payload | Thousand/s | 307 (279–326) |
| `append --rate 750 --subscribers 1` | p50; p99, ms | 1.52 (1.40–1.59); 2.5 (2.3–3.0) |
| | Commit to delivery, p99, ms | 2.2 (2.1–2.5) |
| `append --rate 750` | CPU per append, ms | 2.4 (2.4–2.5) |
| The same with `--commit-interval 5ms` | CPU per append; p50; p99, ms | 0.90 (0.90–0.92); 4.2; 7.0 |
| `failover --fault kill --settle 1s`, nine rounds | Outage, ms | 28 (22–33) |
| `failover --fault pause --settle 1s`, three rounds | Outage, ms | 856 (855–858) |
| `replay` | Million events/s; of the busiest stream | 4.9 (4.7–5.0); 1.09 (1.07–1.24) |

One client is 9% slower than in the first release, and 750 appends/s take 40% more CPU time, because of [the checks for lost WAL records](release-regressions.md).

## Many clients

Each node has 4 cores of its own and a cgroup of 2 GiB. The clients use the other 12 cores of that one machine, over loopback.

```sh
CGROUP=DIRECTORY taskset -c 20-31 realmlog bench ... --tls --node-binary $PWD/benchmarks/site-node.sh
```

| `append --clients 1000 --concurrency 1000`, for 3 s | Thousand appends/s | p99, ms | Target |
| --- | --- | --- | --- |
| Go client | 113 (93–123) | 19–22 | 100: missed once |
| HTTP, spread over the nodes | 95 (76–96) | 23–28 | Twice the best peer: 64 |
| KurrentDB protocol, likewise | 67 (65–71) | 33–34 | The same |

In `make bench-peers PEERS_FLAGS="--rows append_1000_connections"`, on another, contended host without pinned cores or cgroups, realmlog took 83,000/s (39,000–88,000),
NATS 32,000 (14,000–32,000) and etcd 26,000 (20,000–28,000). Only realmlog uses TLS there. The advantage of 2.6 **misses** the target of 5. [The journal](many-clients.md) has the profile.

With `--rate 10000 --sync-delay 8ms`, 10,000 clients have a p99 of 26.6 ms (25.7–27.3), and one client 26.2 ms.

`overload --sync-delay 8ms` has 300 clients that time out and retry, 100,000 appends in progress and 200 running jobs ([method](../benchmarks/README.md#overload)).
Over 60 s, useful work was 58% of a capacity of 166,000 appends/s in one run on a contended host, which **misses** 80%. The backlog then drained in 1.5 s, also below that rate.
There was no election or lost lease. The [load generator is saturated](retry-overload.md#two-rejected-changes) before the nodes.

2,000 clients that sent 1 MiB appends for 45 s got no failure and caused no election in [one run](node-budget.md#refusals-of-large-appends). The realm took 57 appends/s, and a node
used at most 911 MiB. These two runs had `GOMEMLIMIT=1GiB` instead of cgroups.

## NATS and etcd

The first release on one machine, with `make bench-peers PEERS_FLAGS="--repeats 3"` ([method](../benchmarks/README.md#comparison-with-nats-and-etcd)):

| Measurement | realmlog | Best peer | Advantage | Target |
| --- | --- | --- | --- | --- |
| Catch-up, thousand events/s | 1,630 (770–1,710) | NATS 215 (199–217) | 7.6 | 20, **missed** |
| Thousand appends/s, our p99 at most 20 ms | 348 (337–366) | NATS 61.8 (61.2–62.6) | 5.6 | 10, **missed** |
| p99 at 750/s, ms | 1.9 (1.6–8.0) | NATS 3.2 (2.7–13.2) | 1.6 | 2, **missed** |
| p99 at 10,000/s, ms | 3.5 (3.1–3.6) | etcd 7.9 (7.8–12.4) | 2.3 | 5, **missed** |
| Server CPU seconds per million appends | 19.5 (19.1–19.8) | NATS 79 (68–88) | 4.1 | 8, **missed** |
| Replay, million events/s | 2.57 (2.50–2.69) | etcd 0.39 (0.37–0.40) | 6.7 | 6 |
| Outage after a kill, ms, nine runs | 24 (22–30) | etcd 1,160 (925–1,560) | 48 | 2 |
| Outage after a pause, ms, nine runs | 936 (930–942) | etcd 1,080 (936–1,700) | 1.2 | 1 |
| Disk bytes per event and node | 37.6 | NATS with S2 121 | 3.2 | 5, **missed** |

The peers are [tuned](peer-benchmark.md). The journal profiles the misses of [catch-up](catch-up-interference.md), [throughput and CPU time](append-cost.md),
[latency](wake-ups.md#result) and [disk use](index-size.md).

## Large graphs and histories

```sh
realmlog bench builds --scenario NAME --node-cores 4 --tls --hq-nodes 3 --want-rate 20 --work-dir /dev/shm
```

Five nodes, 20 workers and the clients share one 32-core AMD EPYC virtual machine, without a memory limit. Figures are the median and range of three runs. None had an election or a lost lease.

| [Scenario](../benchmarks/README.md#builds) | Unrelated want to process start, p99, ms | Slowest, ms | Duration, s | Largest node, MiB |
| --- | --- | --- | --- | --- |
| `shared-inputs` | 71 (60–77) | 77 | 1.9 | 278 |
| `shared-inputs --size 256 --inputs 2000` | 87 (82–87) | 116 | 4.9 | 362 |
| `rebuilds` | 240 (228–248) | 259 | 16.5 | 434 |
| `chain` | 12 (11–12) | 14 | 17.4 | 78 |

The target is 250 ms, which the slowest want of one `rebuilds` run missed. Without `--work-dir`, the workers create their input files on
the nodes' disk, and the p99 of the first two rows is 289–504 ms.

| Scenario | Measurement | Result | Target |
| --- | --- | --- | --- |
| `lists` | Slowest page among 594,000 wants and 66,000 runs, at the site or headquarters, ms | 50 (41–78) | 200 |
| `subscribers --duration 4s --append-rate 750` | CPU of the busiest node with 200 idle subscribers, over that without | 0.98 (0.98–1.01) | |
| `burst --runs 0 --want-rate 0 --sync-delay 8ms --append-rate 750` | Free slot to the next process start, p99, ms | 78 (78–79) | 100 |

The last two ran without `--work-dir`.

## Archive and retention

The store is versitygw on loopback, with 30 ms added to each request. The 32-core host also ran other tests, at a load of 30 to 300, so times are rough.

| Measurement | Result | Target |
| --- | --- | --- |
| Merged replay of 48 million events from one node | 3.7 and 4.3 million events/s: 63% and 79% of the local rate | 70%: missed once |
| One site of those | 65%, 72% and 69.6% | missed twice |
| Append p99 on that node, 5 to 10 ms before | 29 to 62 ms; 19 to 35 ms during local replays | the gate: missed |
| One store with a 10 GB budget, at its first deletion → at 1 billion events and a million runs | Disk 8.0 → 7.1 GB, memory 583 → 530 MB (peak 1,145), restart 0.6 → 0.5 s | 10% |
| Its CPU time per event, over the first and last 150 million with deletion | 8.4 → 8.2 µs; the rate followed the host's load | 10% |
| Kept per UUIDv7 event; per run | 0 B; 166 B, so 20 GB in five years and 59 GB during a deletion | 64 GB |
| Kept per random ID | Under 10 B; none once sealed | 10 B |
| The last event of an archived stream, with one stream table | 3 or 4 requests; 6 for a log's first read | 4 |
| Restore of five nodes from 1 billion events, until all are ready and have served an append and reads | 37, 30 and 34 s | 60 s |
| Restart of one of those nodes | 0.2 to 0.9 s, and up to 205 MiB when ready | |
| A generated catalog of one site's five years | Under 200 bytes on a node; up to 3 requests per search | |
| Opening the state of 40 such mirrors, without their merge records or a process start | 2 ms, 160 kB | 5 s, 2 GiB |

Only the last 40 million of the billion events have payloads; a restore reads little before them. It ran with `--ignore-copies '*'`, and otherwise waits up to 15 s for absent sites.

```sh
go test ./test/e2e -run '^$' -bench ArchiveReplay -benchtime 3x -archived-events 48000000 -timeout 30m
go test ./test/e2e -run '^$' -bench ArchiveRestore -benchtime 3x -archived-events 1000000000 -timeout 30m
go test ./internal/log/archive -run FiveYears -bench LastEvent -benchtime 1x -v
go test ./internal/store/machine -run '^$' -bench FiveYears -benchtime 1x
GOMEMLIMIT=1GiB go test ./internal/store -run TestSiteKeepsToItsBudget -v -timeout 0 -retention.events 1000000000
```

The last command ran once, on tmpfs and without a network; the [journal](retention.md#measurements) has its phases.
