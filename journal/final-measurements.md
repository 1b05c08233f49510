# Final measurements on one machine

These are all the runs behind the single-machine sections of [performance.md](../docs/performance.md), in the order in which
they ran. Each section had a new 32-vCPU AMD EPYC virtual machine. *CPU wait* is the time for which its vCPUs waited for the
shared host. No run had a wrong answer or a crash.

## Restart and builds, 93cf145

`realmlog bench restart --events 100000000 --streams 2000000` takes six minutes, so it ran twice.

| | Seed 1 | Seed 420 |
| --- | --- | --- |
| History, events/s | 381,500 | 401,300 |
| Restart: s; peak bytes; live p99, ms | 2.047; 384,974,848; 7.94 | 1.731; 366,510,080; 7.94 |
| Rebuild: s; peak bytes | 64.87; 482,607,104 | 57.57; 490,762,240 |
| Live p50, p99, maximum before, ms | 1.21, 1.78, 4.96 | 1.10, 1.52, 3.62 |
| The same during the rebuild | 1.37, 5.63, 29.57 | 1.30, 5.98, 33.54 |
| Realm restart, s | 0.410 | 0.349 |
| Verified events; elections | 100,058,865; 0 | 100,053,098; 0 |

| `realmlog bench builds` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Want to start, 1,021 wants: p50, p99, maximum, ms | 8.38, 11.39, 14.78 | 8.06, 10.75, 11.71 | 8.51, 11.65, 13.18 |
| 30,000 no-op runs, per second | 3,421 | 3,864 | 3,574 |
| Elections after a kill, ms | 56, 50, 40 | 43, 39, 50 | 50, 44, 40 |
| Takeovers after them, ms | 15, 15, 15 | 14, 14, 14 | 15, 15, 15 |

## Peers, 77b9a89

Three invocations with `--seed` 1 to 3, so the order of systems was the same in each round. The host was contended: the
catch-up and append rows had a CPU wait of 165, 745 and 143 s in about four minutes each. The other rows had 17, 9 and 6 s.

| Catch-up | Thousand events/s | Live p99 at headquarters, ms |
| --- | --- | --- |
| `realmlog` | 431, 364, 473 | 80.9, 109, 13 |
| `nats:cores=6` | 208, 132, 218 | 101, 449, 177 |
| `nats:cores=4:sourced` | 21.4, 24.2, 20.8 | 10.1, 7.68, 18.1 |

| Closed loop | In flight | Thousand appends/s | p99, ms | CPU-s per million |
| --- | --- | --- | --- | --- |
| `realmlog` | 1,024 | 171, 175, 174 | 12.3, 10.8, 11.3 | 33.2, 32.5, 34.8 |
| | 3,072 | 307, 283, 227 | 18.9, 20.7, 25.9 | 26.6, 29.0, 31.0 |
| | 4,096 | 334, 313, 348 | 24.2, 24.7, 22.7 | 27.3, 29.8, 27.4 |
| `nats:cores=6:streams=10` | 1,024 | 31.4, 30.1, 23.4 | 157, 73.2, 166 | 310, 305, 363 |
| | 3,072 | 47.2, 52.3, 44.4 | 311, 240, 274 | 219, 204, 222 |
| | 4,096 | 53.6, 51.5, 53.3 | 283, 340, 340 | 205, 209, 197 |
| `nats:cores=1` | 1,024 | 40.0, 35.4, 30.1 | 50.2, 57.6, 67.6 | 67.9, 75.0, 88.4 |
| | 3,072 | 27.1, 24.8, 19.4 | 786, 1,240, 1,780 | 96.7, 102, 136 |
| | 4,096 | 29.6, 15.5, 24.6 | 827, 1,000, 938 | 91.1, 160, 103 |
| `etcd:cores=6` | 1,024 | 30.7, 27.3, 24.1 | 64.5, 66.6, 77.8 | 363, 402, 401 |
| | 3,072 | 27.0, 26.3, 28.5 | 176, 175, 174 | 408, 417, 389 |
| | 4,096 | 29.3, 22.0, 29.1 | 228, 261, 220 | 373, 422, 383 |

| | realmlog | NATS | etcd |
| --- | --- | --- | --- |
| p50 at 750/s, ms | 1.37, 1.46, 1.20 | 2.22, 2.70, 1.97 | 1.84, 1.90, 1.97 |
| p99 at 750/s | 2.59, 3.55, 1.96 | 3.23, 7.87, 2.77 | 3.82, 9.73, 3.52 |
| p50 at 10,000/s | 1.89, 2.06, 2.11 | 11.7, 10.9, 12.2 | 4.58, 9.86, 3.90 |
| p99 at 10,000/s | 3.28, 68.1, 3.52 | 30.1, 30.1, 28.2 | 211, 134, 10.1 |
| Replay, thousand events/s | 2,220, 2,370, 2,250 | 312, 317, 307 | 291, 321, 350 |
| Disk bytes, each run | 41.4; with the WAL 58.8, 58.5, 58.1 | 121 | 413 |
| Kill, ms | 24, 23, 24; 27, 27, 24; 25, 24, 26 | 4,280; 5,130; 5,750 | 1,260, 965, 1,180; 1,280, 1,280, 918; 1,290, 1,370, 1,060 |
| Pause, ms | 937, 933, 934; 929, 926, 933; 934, 936, 936 | 4,390; 4,230; 4,120 | 1,080, 985, 1,010; 952, 1,070, 972; 2,280, 1,150, 1,200 |

## Baseline and TLS, 653f800

The commits alternated, with seeds 1 to 3. The CPU wait was 40, 4 and 18 s for `baseline`, and 21, 91 and 24 s for 653f800.
Appends ran for 5 s, or 4 s with 2,048 in flight. Failovers used `--rounds 1 --settle 1s`, and the catch-up
`--sites 8 --events 1000000 --warmup 1s --baseline 4s --steady-state 1s`. Each TLS run directly followed its plain one.

| | `baseline` | 653f800 | With `--tls` |
| --- | --- | --- | --- |
| p99 at 750/s, ms | 2.51, 2.02, 2.27 | 2.10, 1.92, 2.67 | |
| p99 at 10,000/s | 5.73, 4.90, 6.05 | 3.60, 3.30, 3.78 | |
| 2,048 in flight: thousand/s | 161, 201, 190 | 265, 291, 270 | |
| Its p99, ms | 29.7, 27.9, 28.0 | 15.1, 12.5, 13.9 | |
| Its CPU-s per million | 40.3, 28.7, 31.2 | 31.0, 28.8, 29.7 | |
| 3,072 in flight: thousand/s | 211, 242, 223 | 340, 344, 331 | 315, 309, 319 |
| Its p99, ms | 32.0, 31.2, 30.3 | 16.3, 15.6, 17.0 | 16.3, 16.6, 16.5 |
| Its CPU-s per million | 30.3, 26.6, 27.7 | 28.3, 28.2, 28.8 | 31.8, 32.7, 32.4 |
| Replay, million events/s | 1.26, 2.02, 1.99 | 2.49, 2.34, 2.58 | |
| In merged order | 2.14, 2.28, 2.54 | 2.62, 2.37, 2.52 | |
| Kill, ms | 30, 24, 25 | 26, 23, 26 | |
| Pause, ms | 1,014, 1,017, 1,018 | 937, 942, 933 | |
| Catch-up, thousand events/s | 491, 578, 509 | 1,430, 1,062, 1,134 | 1,369, 1,173, 967 |
| Headquarters p99 before, ms | 5.66, 4.96, 5.47 | 5.41, 6.98, 5.12 | 5.38, 5.92, 5.92 |
| During | 14.53, 10.05, 11.07 | 17.28, 15.94, 13.57 | 16.51, 15.87, 16.64 |
| Worst site's p99 ratio | 1.84, 2.00, 1.80 | 1.99, 1.56, 2.38 | 2.16, 1.79, 1.97 |

## Links, disks, overload and interfaces, 9863065

The catch-up above was 2.6 times as fast as in the peer comparison, with the same sites and backlog. The comparison starts its
live load 1 s before the heal, and the pacer's baseline latency has a time constant of 4 s. With `--warmup 5s` it gave 1.25, 1.30
and 1.60 million events/s at a headquarters p99 of 21.4, 17.7 and 19.6 ms. NATS gave 222,000, 220,000 and 205,000 at 110, 133 and
124 ms. A run with the default on the same machine gave 608,000 at 8.9 ms, so the contended host was not the main cause.
The pacer's state was not traced.

The four link cases ran at the same time, with `--warmup 1s --baseline 3s` and seeds 1 to 3. *Random* is
`--incompressible --payload-bytes 256`. The gate held in every run, and no forwarded append failed.

| | 2 Mbit/s | 2 Mbit/s, random, `--rate 100` | 50 Mbit/s | 50 Mbit/s, random |
| --- | --- | --- | --- | --- |
| `--events` | 80,000 | 4,000 | 2,000,000 | 200,000 |
| Utilization, % | 100, 100, 100 | 74.6, 76.0, 78.9 | 96.7, 98.8, 99.1 | 97.8, 97.3, 99.3 |
| Bytes per event | 29.9, 29.9, 29.9 | 282.0, 282.2, 281.7 | 29.7, 29.8, 29.8 | 278.4, 277.3, 277.0 |
| Live | 37.7, 37.6, 37.6 | 299.4, 299.7, 299.6 | 37.8, 38.0, 38.1 | 282.0, 282.2, 282.3 |
| Resumption, s | 2.32, 2.27, 2.41 | 3.22, 3.47, 2.98 | 0.62, 0.83, 0.42 | 0.69, 0.65, 0.43 |
| Forwarded p99, ms | 1,065, 987, 1,004 | 1,343, 1,335, 1,286 | 176, 204, 180 | 205, 166, 193 |
| Freshness p99, ms | 453, 446, 451 | 453, 449, 449 | 182, 184, 185 | 202, 202, 197 |

The low utilization is a fixed loss, not a lower rate. On another machine, three simultaneous runs with `--events 25000` used
96.8, 95.3 and 95.9% of the link and 280 bytes per event. They resumed after 2.92, 3.42 and 2.88 s. Beside them,
`failover --fault none --rounds 4 --settle 10s` had no election with a `--sync-delay` of 10 or 100 ms, at a p99 of 24 and 205 ms.

| Appends for 4 s | Thousand/s | p99, ms |
| --- | --- | --- |
| 10 ms fsync, 750/s | | 23.94, 23.81, 23.68 |
| 10 ms fsync, 3,072 in flight | 114, 119, 117 | 37.6, 37.1, 40.5 |
| Four cores | 346, 368, 352 | 16.6, 14.7, 15.2 |
| One core | 117, 125, 116 | 95.2, 80.4, 85.0 |
| One core, 240,000/s offered | 134, 130, 107 | |

Of 960,000 offered appends, 355,268, 377,135 and 464,126 failed. `unsent_count` was 361,645, 386,096 and 501,998.

`make bench-interfaces` ran once. Its rates and latencies are in performance.md, except for two rows:

| | Go client | Plain gRPC | HTTP | Server-sent events | CLI | KurrentDB adapter |
| --- | --- | --- | --- | --- | --- | --- |
| `sensor/cold-streams`, thousand/s (p99, ms) | 21.6 (5.8) | 21.9 (6.4) | 17.6 (8.7) | | | 18.8 (7.1) |
| `4-sites/type`, thousand/s | 143 | 148 | 159 | 132 | 97.4 | 33.7 |
