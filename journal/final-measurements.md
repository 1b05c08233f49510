# Final measurements on one machine

These are the runs behind the single-machine sections of [performance.md](../docs/performance.md), in the order in which
they ran. Each section had a new 32-vCPU AMD EPYC virtual machine. *CPU wait* is the time for which its vCPUs waited for the
shared host. No run had a wrong answer or a crash. [rebuild.md](rebuild.md#result) and [overload.md](overload.md) have the later runs of their topics.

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

`make bench-interfaces` ran once. Cells are thousands of events per second, with the p99 in ms in parentheses.

| Operation | Go client | Plain gRPC | HTTP | Server-sent events | CLI | KurrentDB adapter |
| --- | --- | --- | --- | --- | --- | --- |
| Append, 1,000 writers | 176 (13) | 64 (27) | 46 (106) | | 91, an import | 36 (49) |
| Append to one stream | 192 (10) | 67 (24) | 56 (70) | | 103 | 36 (56) |
| Append of 100 B | 159 (12) | 68 (20) | 54 (122) | | 99 | 34 (53) |
| Append of 10 KiB, 100 writers | 15 (10) | 15 (10) | 13 (52) | | 5.3 | 14 (12) |
| Append of 1 MiB, 8 writers | 0.20 (59) | 0.21 (65) | 0.22 (58) | | 0.065 | 0.21 (50) |
| Replay | 2,640 | 1,260 | 702 | 787 | 762 | 171 |
| Replay of 100 B | 3,830 | 1,570 | 1,080 | 1,250 | 1,170 | 167 |
| Replay of 10 KiB | 89 | 79 | 52 | 61 | 42 | 45 |
| Replay of 1 MiB | 0.88 | 0.93 | 0.61 | 0.59 | 0.42 | 0.91 |
| Merged replay of four sites | 2,230 | 1,080 | 623 | 728 | 711 | 142 |
| Replay by stream prefix | 688 | 689 | 490 | 465 | 450 | 152 |
| Replay by a type that matches 1% | 229 | 229 | 225 | 203 | 123 | 41 |
| Read of the hottest stream | 1,370 | 1,190 | 581 | 706 | 626 | 168 |
| Reads among 2 million cold streams of 100 B, in streams | 13 (7.3) | 28 (4.2) | 10 (19) | | | 25 (5.4) |
| Deliveries of 750 events/s to 1,000 subscribers | 735 (53) | 733 (46) | | 733 (45) | | 75 (44), 100 subscribers |
| `sensor/cold-streams`, thousand/s (p99, ms) | 21.6 (5.8) | 21.9 (6.4) | 17.6 (8.7) | | | 18.8 (7.1) |
| `4-sites/type`, thousand/s | 143 | 148 | 159 | 132 | 97.4 | 33.7 |

## Peers, 8340308

Three invocations with default settings and `--seed` 1 to 3 on a new 32-vCPU AMD EPYC virtual machine, so the order of systems
was the same in each round. The catch-up and append rows had a CPU wait of 12, 86 and 17 s in 197, 216 and 224 s. The other rows
had 3.5, 3.0 and 2.5 s in 183 s each. No trial failed, and realmlog had no spurious election in the failover trials.

The summary has the median and range of each system's best configuration. Advantages are computed from three-digit values.

| | realmlog | NATS | etcd | Advantage | By seed |
| --- | --- | --- | --- | --- | --- |
| Catch-up, thousand events/s | 1,150 (454-1,550) | 224 (196-239) | | 5.14 | 6.48, 2.32, 5.14 |
| Until indexed | 1,150 (453-1,540) | | | | |
| Thousand appends/s | 348 (337-362) | 58.4 (53.7-60.2) | 30.5 (29.7-32.0) | 5.96 | 7.08, 6.42, 5.52 |
| CPU-s per million | 19.3 (18.4-19.4) | 75.5 (71.7-79.3) | 369 (347-369) | 3.91 | 3.90, 3.91, 3.63 |
| p99 at 750/s, ms | 1.69 (1.63-1.86) | 2.59 (2.53-3.02) | 3.23 (2.93-3.26) | 1.53 | 1.55, 1.39, 1.79 |
| p99 at 10,000/s | 3.39 (2.98-3.60) | 24.6 (21.8-24.8) | 9.79 (8.77-12.5) | 2.89 | 2.59, 4.21, 2.72 |
| Replay, thousand events/s | 2,410 (2,390-2,490) | 331 (288-342) | 354 (338-388) | 6.81 | 6.42, 7.12, 6.76 |
| Disk bytes | 37.6 (37.6-37.7) | 121 | 413 | 3.21 | 3.21, 3.21, 3.21 |
| Kill, ms | 25 (20-31) | 4,350 (4,140-4,500) | 1,120 (953-1,390) | 44.8 | 44.86, 48.95, 46.02 |
| Pause, ms | 941 (935-946) | 4,890 (4,190-4,960) | 1,090 (945-1,320) | 1.16 | 1.16, 1.28, 1.03 |

realmlog's throughput counts only at a p99 of at most 20 ms, so the summary has the rate with 3,072 in flight. With 4,096 only
seed 1 met the limit, and with 5,120 none did. The CPU row has no such limit and is that of 5,120; with 3,072 it is 21.1, an
advantage of 3.58. The slow catch-up of seed 2 was in the run with the highest CPU wait; its cause was not traced.

| Catch-up | Thousand events/s | Seconds | Live p99 at headquarters, ms |
| --- | --- | --- | --- |
| `realmlog` | 1,550, 454, 1,150 | 5.18, 17.7, 6.96 | 9.41, 13.5, 11.2 |
| Until indexed | 1,540, 453, 1,150 | | |
| `nats:cores=6` | 239, 196, 224 | 3.38, 4.12, 3.60 | 122, 120, 114 |
| `nats:cores=4:sourced` | 23.3, 19.1, 20.7 | 7.12, 8.70, 8.02 | 7.36, 10.5, 9.02 |

realmlog's p99 ratio at headquarters was 2.37, 2.48 and 2.21, above the gate's 2. It resumed after 0.606, 0.491 and 0.321 s.

| Closed loop | In flight | Thousand appends/s | p99, ms | CPU-s per million |
| --- | --- | --- | --- | --- |
| `realmlog` | 1,024 | 219, 184, 214 | 8.90, 10.6, 9.54 | 25.2, 29.0, 24.8 |
| | 3,072 | 348, 362, 337 | 18.2, 17.3, 18.8 | 21.1, 19.8, 21.3 |
| | 4,096 | 426, 407, 394 | 20.0, 20.2, 22.4 | 19.3, 19.8, 20.2 |
| | 5,120 | 478, 444, 441 | 22.9, 24.3, 24.7 | 18.4, 19.3, 19.4 |
| `nats:cores=6:streams=10` | 1,024 | 27.0, 35.0, 32.0 | 168, 63.7, 62.2 | 353, 290, 299 |
| | 3,072 | 43.9, 40.9, 48.4 | 264, 354, 239 | 229, 244, 218 |
| | 4,096 | 49.8, 56.4, 61.0 | 295, 274, 208 | 211, 200, 187 |
| | 5,120 | 60.2, 53.7, 58.4 | 272, 328, 319 | 189, 205, 194 |
| `nats:cores=1` | 1,024 | 38.4, 37.0, 32.9 | 58.9, 58.9, 60.4 | 71.7, 75.5, 79.3 |
| | 3,072 | 20.5, 30.2, 37.0 | 1,380, 827, 844 | 127, 88.7, 73.2 |
| | 4,096 | 29.5, 28.8, 38.3 | 1,080, 823, 618 | 90.9, 93.1, 70.4 |
| | 5,120 | 29.5, 16.3, 12.5 | 1,040, 1,190, 1,360 | 89.6, 154, 200 |
| `etcd:cores=6` | 1,024 | 29.9, 29.4, 29.5 | 72.2, 61.4, 71.2 | 366, 385, 380 |
| | 3,072 | 29.5, 29.5, 29.7 | 160, 146, 174 | 382, 384, 379 |
| | 4,096 | 32.0, 30.5, 29.7 | 189, 208, 207 | 347, 369, 369 |
| | 5,120 | 29.6, 30.1, 27.5 | 250, 231, 285 | 372, 363, 386 |

| | realmlog | NATS | etcd |
| --- | --- | --- | --- |
| p50 at 750/s, ms | 1.03, 1.00, 1.11 | 1.76, 1.70, 2.13 | 1.86, 1.63, 1.89 |
| p99 at 750/s | 1.63, 1.86, 1.69 | 2.53, 2.59, 3.02 | 3.26, 2.93, 3.23 |
| p50 at 10,000/s | 1.98, 1.77, 2.01 | 10.9, 11.1, 13.0 | 3.62, 3.86, 3.79 |
| p99 at 10,000/s | 3.39, 2.98, 3.60 | 21.8, 24.6, 24.8 | 8.77, 12.5, 9.79 |
| Replay, thousand events/s | 2,490, 2,410, 2,390 | 331, 288, 342 | 388, 338, 354 |
| Disk bytes | 37.6, 37.6, 37.7; with the WAL 56.4, 56.8, 57.2 | 121 in each run | 413 in each run |
| Kill, ms | 26, 26, 24; 22, 20, 27; 31, 25, 21 | 4,350; 4,140; 4,500 | 1,170, 1,170, 953; 996, 1,080, 1,120; 1,150, 1,000, 1,390 |
| Pause, ms | 942, 935, 940; 946, 941, 943; 942, 935, 935 | 4,890; 4,960; 4,190 | 1,320, 1,090, 1,060; 1,210, 1,280, 1,160; 945, 962, 968 |

## Baseline and TLS, b0d5442

The commits alternated on a new 32-vCPU AMD EPYC virtual machine, with seeds 1 to 3. The CPU wait was 51, 26 and 15 s for
`baseline` (f738c84), in about 78 s each, and 26, 16 and 128 s for b0d5442, in about 100 s each. Appends ran for 4 s. The replay
used `--events 2000000`, failovers `--rounds 1 --settle 1s`, and the catch-up
`--sites 8 --events 1000000 --warmup 1s --baseline 4s --steady-state 1s`. The TLS appends directly followed the plain ones.
The plain catch-up was the first step of a run and the TLS catch-up the last. Every command exited with status 0. The append and
failover runs had no failed append, and no append, catch-up or failover run had a spurious election.

| | `baseline` | b0d5442 | With `--tls` |
| --- | --- | --- | --- |
| p50 at 750/s, ms | 1.16, 1.22, 1.15 | 1.13, 1.14, 1.14 | |
| p99 at 750/s | 1.98, 2.10, 1.90 | 1.89, 1.94, 1.81 | |
| Its CPU-s per million | 2,643, 2,763, 2,590 | 1,750, 1,763, 1,770 | |
| p50 at 10,000/s, ms | 1.93, 2.11, 1.98 | 1.91, 2.02, 1.86 | |
| p99 at 10,000/s | 8.19, 8.03, 6.24 | 3.17, 3.38, 3.26 | |
| Its CPU-s per million | 376, 376, 383 | 282, 283, 278 | |
| 3,072 in flight: thousand/s | 214, 212, 218 | 409, 398, 363 | 392, 396, 371 |
| Its p99, ms | 36.6, 35.6, 30.1 | 14.2, 15.1, 18.1 | 13.8, 14.7, 16.1 |
| Its CPU-s per million | 28.6, 29.3, 28.9 | 20.5, 21.5, 22.0 | 23.4, 23.8, 23.8 |
| 5,120 in flight: thousand/s | 244, 246, 242 | 510, 474, 457 | |
| Its p99, ms | 46.1, 39.2, 42.0 | 18.6, 21.1, 22.7 | |
| Its CPU-s per million | 27.2, 27.0, 27.4 | 20.0, 21.1, 20.8 | |
| Replay, million events/s | 2.03, 1.97, 1.96 | 2.56, 2.69, 2.66 | |
| In merged order | 2.54, 2.31, 2.41 | 2.78, 2.85, 2.83 | |
| Kill, ms | 22, 29, 22 | 27, 22, 20 | |
| Pause, ms | 1,015, 1,019, 1,014 | 933, 933, 940 | |
| Catch-up, thousand events/s | 481, 540, 571 | 1,830, 1,521, 1,858 | 1,293, 1,721, 1,399 |
| Its seconds | 16.70, 14.86, 14.06 | 4.39, 5.28, 4.32 | 6.21, 4.67, 5.74 |
| Until indexed | | 4.46, 5.36, 4.48 | 6.35, 4.84, 5.84 |
| Headquarters p99 before, ms | 5.57, 5.92, 4.90 | 4.51, 4.03, 5.38 | 4.64, 4.26, 9.98 |
| During | 14.66, 12.10, 10.88 | 10.56, 9.22, 10.62 | 11.07, 11.01, 47.87 |
| Headquarters p99 ratio | 2.63, 2.04, 2.22 | 2.34, 2.29, 1.97 | 2.39, 2.59, 4.80 |
| Worst site's p99 ratio | 1.85, 1.56, 1.92 | 2.65, 2.03, 1.53 | 1.90, 2.50, 6.23 |
| Gate holds | no, no, no | no, no, yes | no, no, no |

Every gate failure had a p99 ratio above 2. The third TLS catch-up, in the run with 128 s of CPU wait, also had a site p99 above 50 ms.

| Median (range) | `baseline` | b0d5442 | Advantage | With `--tls` |
| --- | --- | --- | --- | --- |
| p99 at 750/s, ms | 1.98 (1.90-2.10) | 1.89 (1.81-1.94) | 1.05; the ranges overlap | |
| p99 at 10,000/s | 8.03 (6.24-8.19) | 3.26 (3.17-3.38) | 2.46 | |
| 3,072 in flight: thousand/s | 214 (212-218) | 398 (363-409) | 1.85 | 392 (371-396) |
| Its p99, ms | 35.6 (30.1-36.6) | 15.1 (14.2-18.1) | 2.36 | 14.7 (13.8-16.1) |
| Its CPU-s per million | 28.9 (28.6-29.3) | 21.5 (20.5-22.0) | 1.35 | 23.8 (23.4-23.8) |
| 5,120 in flight: thousand/s | 244 (242-246) | 474 (457-510) | 1.95 | |
| Its p99, ms | 42.0 (39.2-46.1) | 21.1 (18.6-22.7) | 1.99 | |
| Its CPU-s per million | 27.2 (27.0-27.4) | 20.8 (20.0-21.1) | 1.31 | |
| Replay, million events/s | 1.97 (1.96-2.03) | 2.66 (2.56-2.69) | 1.35 | |
| In merged order | 2.41 (2.31-2.54) | 2.83 (2.78-2.85) | 1.17 | |
| Kill, ms | 22 (22-29) | 22 (20-27) | 1.00 | |
| Pause, ms | 1,015 (1,014-1,019) | 933 (933-940) | 1.09 | |
| Catch-up, thousand events/s | 540 (481-571) | 1,830 (1,521-1,858) | 3.39 | 1,399 (1,293-1,721) |
| Headquarters p99 before, ms | 5.57 (4.90-5.92) | 4.51 (4.03-5.38) | 1.24; the ranges overlap | 4.64 (4.26-9.98) |
| During | 12.10 (10.88-14.66) | 10.56 (9.22-10.62) | 1.15 | 11.07 (11.01-47.87) |
| Worst site's p99 ratio | 1.85 (1.56-1.92) | 2.03 (1.53-2.65) | 0.91, which is worse | 2.50 (1.90-6.23) |

## Baseline and TLS, bf0869f

The same commands and seeds as for b0d5442, alternately on a new machine, but each TLS run directly followed its plain one.
The CPU wait was 745, 5 and 1 s for `baseline`, in 90, 67 and 67 s, and 1, 5 and 5 s for bf0869f, in about 89 s each. So the first
run of `baseline` met a contended host; it is included in the medians and ranges. Every command exited with status 0, no
local append failed, and there was no spurious election.

| | `baseline` | bf0869f | With `--tls` |
| --- | --- | --- | --- |
| p50 at 750/s, ms | 1.82, 1.06, 1.10 | 0.96, 1.11, 1.03 | |
| p99 at 750/s | 5.95, 1.58, 1.70 | 1.45, 1.81, 1.62 | |
| Its CPU-s per million | 3,100, 2,433, 2,510 | 1,533, 1,767, 1,623 | |
| p50 at 10,000/s, ms | 3.70, 1.81, 1.75 | 1.68, 1.85, 1.75 | |
| p99 at 10,000/s | 14.85, 6.56, 5.06 | 2.90, 3.07, 2.98 | |
| Its CPU-s per million | 285, 379, 376 | 274, 283, 280 | |
| 3,072 in flight: thousand/s | 145, 238, 253 | 428, 440, 427 | 422, 433, 422 |
| Its p99, ms | 46.34, 28.42, 26.75 | 13.25, 13.63, 12.99 | 13.63, 13.12, 13.25 |
| Its CPU-s per million | 33.0, 26.0, 25.0 | 18.8, 19.2, 20.1 | 20.5, 20.9, 21.9 |
| Replay, million events/s | 2.14, 2.30, 2.29 | 2.77, 2.86, 2.80 | |
| In merged order | 2.40, 2.70, 2.65 | 2.96, 3.11, 3.05 | |
| Kill, ms | 27, 27, 22 | 23, 22, 26 | |
| Pause, ms | 1,018, 1,015, 1,010 | 935, 941, 938 | |
| Catch-up, thousand events/s | 355, 554, 577 | 1,481, 1,796, 1,606 | 1,196, 1,919, 1,730 |
| Its seconds | 22.61, 14.48, 13.91 | 5.42, 4.47, 5.00 | 6.71, 4.18, 4.64 |
| Until indexed | | 5.54, 4.49, 5.11 | 6.84, 4.23, 4.81 |
| Headquarters p99 before, ms | 25.22, 5.44, 4.51 | 3.86, 4.02, 4.10 | 3.54, 4.16, 4.42 |
| During | 50.18, 10.05, 10.11 | 8.19, 9.22, 8.06 | 8.16, 8.96, 8.96 |
| Headquarters p99 ratio | 1.99, 1.85, 2.24 | 2.12, 2.29, 1.97 | 2.31, 2.15, 2.03 |
| Worst site's p99 during, ms | 46.08, 10.82, 9.73 | 7.74, 8.77, 9.34 | 8.51, 9.09, 9.41 |
| Worst site's p99 ratio | 1.73, 2.07, 1.87 | 1.98, 2.18, 1.92 | 2.02, 2.08, 1.88 |
| Gate holds | no, no, no | no, no, yes | no, no, no |

## Peers, bf0869f

The same invocations as for 8340308, on a new machine. The catch-up and append rows had a CPU wait of 44, 11 and 61 s in 204, 190
and 215 s. The other rows had 0.7, 3.2 and 0.9 s in about 184 s each. No trial failed, and realmlog had no spurious election in the
failover trials.

Two slow runs were not traced. The catch-up of seed 3 was again in the run with the highest CPU wait. At 750/s, seed 2 had a high
p99 for realmlog and, directly afterwards, for NATS, but not for etcd; that run's CPU wait was low.

| Catch-up | Thousand events/s | Seconds | Live p99 at headquarters, ms |
| --- | --- | --- | --- |
| `realmlog` | 1,630, 1,710, 770 | 4.93, 4.69, 10.4 | 12.4, 11.3, 14.5 |
| Until indexed | 1,620, 1,700, 768 | | |
| `nats:cores=6` | 199, 215, 217 | 4.06, 3.74, 3.71 | 115, 123, 153 |
| `nats:cores=4:sourced` | 18.8, 19.2, 18.6 | 8.84, 8.66, 8.91 | 8.26, 9.28, 9.02 |

realmlog's p99 ratio at headquarters was 2.44, 2.06 and 2.42, above the gate's 2. It resumed after 0.312, 0.549 and 0.746 s.

| Closed loop | In flight | Thousand appends/s | p99, ms | CPU-s per million |
| --- | --- | --- | --- | --- |
| `realmlog` | 1,024 | 193, 188, 193 | 11.0, 10.7, 10.4 | 28.1, 29.0, 28.3 |
| | 3,072 | 366, 337, 348 | 17.3, 18.7, 18.6 | 20.1, 22.4, 21.1 |
| | 4,096 | 383, 414, 410 | 22.1, 21.5, 21.4 | 20.6, 19.6, 19.8 |
| | 5,120 | 455, 453, 437 | 24.2, 24.7, 25.7 | 19.1, 19.5, 19.8 |
| `nats:cores=6:streams=10` | 1,024 | 31.9, 31.2, 34.1 | 81.4, 80.4, 62.2 | 314, 314, 310 |
| | 3,072 | 35.3, 50.6, 48.3 | 498, 259, 270 | 282, 215, 221 |
| | 4,096 | 56.4, 50.6, 54.8 | 268, 281, 322 | 204, 210, 203 |
| | 5,120 | 62.6, 61.2, 61.8 | 266, 255, 330 | 184, 187, 192 |
| `nats:cores=1` | 1,024 | 39.0, 30.5, 35.9 | 53.8, 64.5, 56.3 | 68.2, 88.2, 79.3 |
| | 3,072 | 25.1, 27.7, 37.7 | 518, 963, 356 | 109, 97.5, 73.9 |
| | 4,096 | 17.0, 25.5, 16.5 | 1,230, 1,100, 1,300 | 156, 104, 164 |
| | 5,120 | 17.5, 18.8, 14.8 | 975, 1,220, 1,690 | 147, 142, 167 |
| `etcd:cores=6` | 1,024 | 32.3, 27.9, 29.6 | 60.2, 69.6, 66.6 | 345, 404, 382 |
| | 3,072 | 27.7, 29.1, 27.7 | 170, 172, 166 | 405, 379, 404 |
| | 4,096 | 31.3, 28.7, 27.1 | 209, 216, 248 | 357, 383, 406 |
| | 5,120 | 29.6, 30.2, 26.3 | 242, 248, 262 | 365, 366, 398 |

| | realmlog | NATS | etcd |
| --- | --- | --- | --- |
| p50 at 750/s, ms | 1.06, 1.02, 1.22 | 1.90, 1.89, 2.26 | 1.91, 1.79, 2.22 |
| p99 at 750/s | 1.64, 7.97, 1.94 | 2.72, 13.2, 3.20 | 3.33, 3.01, 3.74 |
| p50 at 10,000/s | 1.84, 2.11, 1.99 | 9.34, 11.7, 10.8 | 3.49, 3.92, 3.39 |
| p99 at 10,000/s | 3.14, 3.63, 3.49 | 19.1, 28.7, 21.8 | 7.81, 12.4, 7.94 |
| Replay, thousand events/s | 2,690, 2,500, 2,570 | 308, 332, 326 | 397, 385, 371 |
| Disk bytes | 37.6, 37.6, 37.7; with the WAL 56.7, 56.1, 56.1 | 121 in each run | 413 in each run |
| Kill, ms | 24, 23, 25; 24, 30, 27; 22, 28, 24 | 4,880; 6,640; 5,600 | 1,160, 1,130, 1,170; 964, 1,030, 1,210; 1,560, 925, 1,450 |
| Pause, ms | 939, 930, 939; 942, 936, 936; 930, 941, 936 | 5,330; 5,130; 6,460 | 1,080, 951, 1,270; 1,080, 1,300, 1,700; 936, 1,080, 1,010 |

With 3,072 in flight, `realmlog bench append` reached 428,000/s in the previous section, against 348,000/s here. The machine and
the load generator's executable differed; their effects were not separated.

## Builds, disks, links and interfaces, bf0869f

The same commands as for 93cf145 and 9863065, with seeds 1 to 3, on a new machine. The host was contended: the CPU wait was
326, 181 and 85 s in about 85 s each. Every command exited with status 0, every gate held, and there was no spurious election.

| | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Wants | 1,021 | 998 | 1,032 |
| Want to start: p50, p99, maximum, ms | 8.58, 11.90, 14.78 | 9.47, 13.82, 16.90 | 8.64, 12.29, 13.12 |
| 30,000 no-op runs, per second | 2,945 | 2,374 | 2,673 |
| Elections after a kill, ms | 56, 44, 35 | 56, 48, 45 | 49, 41, 39 |
| Takeovers after them, ms | 16, 20, 14 | 18, 16, 18 | 15, 46, 39 |
| Four cores: thousand appends/s; p99, ms | 395; 16.77 | 307; 18.30 | 362; 16.19 |
| 10 ms fsync, 3,072 in flight: the same | 126; 34.05 | 121; 39.68 | 124; 37.12 |
| 10 ms fsync, 750/s: p99, ms | 24.32 | 24.83 | 24.06 |

| | 2 Mbit/s | 2 Mbit/s, random, `--rate 100` | 50 Mbit/s | 50 Mbit/s, random |
| --- | --- | --- | --- | --- |
| Catch-up, s | 12.2, 12.2, 12.5 | 9.3, 9.1, 9.3 | 10.2, 10.2, 10.4 | 10.0, 10.1, 9.8 |
| Utilization, % | 100, 100, 100 | 76.7, 77.8, 76.9 | 99.0, 98.2, 98.5 | 95.7, 97.6, 97.4 |
| Bytes per event | 29.9, 29.9, 30.0 | 283.7, 283.1, 281.8 | 29.8, 29.8, 29.8 | 278.0, 277.3, 277.9 |
| Live | 37.7, 37.6, 37.5 | 299.4, 299.6, 299.5 | 38.1, 38.0, 38.1 | 281.6, 282.2, 282.1 |
| Resumption, s | 2.39, 2.32, 2.59 | 3.41, 3.19, 3.33 | 0.60, 0.49, 0.71 | 0.61, 0.93, 0.57 |
| Forwarded p99, ms; none failed | 1,114, 999, 991 | 1,483, 1,262, 1,253 | 231, 180, 189 | 233, 201, 186 |
| Freshness p99, ms | 473, 457, 451 | 469, 449, 453 | 191, 199, 182 | 226, 204, 203 |
| Headquarters p99 during, ms | 39.7, 15.8, 5.8 | 46.9, 17.4, 13.4 | 27.9, 4.9, 5.6 | 49.2, 11.0, 5.3 |
| Its ratio | 0.74, 0.45, 0.27 | 1.17, 0.40, 0.35 | 0.93, 0.33, 1.36 | 0.91, 0.31, 0.27 |
| Site p99 during, ms | 41.2, 15.9, 7.4 | 45.1, 12.7, 8.3 | 27.8, 6.2, 7.5 | 45.1, 13.2, 6.8 |
| Its ratio | 0.95, 0.41, 0.33 | 1.19, 0.29, 0.28 | 0.86, 0.38, 1.14 | 0.70, 0.32, 0.33 |

Most ratios are below 1 because the p99 before the heal was high, so these gates are no evidence for the pacer.

The no-op rate was 25% below that of 93cf145, so the two commits then alternated on another machine, with seeds 1 to 3. The rate
of both rose as the CPU wait fell, and the ranges overlap. performance.md keeps the runs above.

| | 93cf145 | bf0869f |
| --- | --- | --- |
| CPU wait, s | 37, 25, 0.9 | 66, at most 3.6, at most 1.9 |
| No-op runs/s | 2,494, 2,995, 4,462 | 2,286, 3,497, 3,847 |
| Elections after a kill, ms | 50, 57, 38; 51, 40, 43; 45, 44, 40 | 56, 43, 47; 51, 35, 34; 44, 47, 30 |
| Takeovers after them, ms | 16, 17, 15; 14, 16, 15; 11, 13, 14 | 15, 17, 15; 15, 13, 13; 13, 18, 16 |

`make bench-interfaces` ran once on the first machine, with a CPU wait of 96 s in 157 s, and twice on the second, with under 4 s.
Cells are the events per second of each run, with the p99 in ms in parentheses; k is thousand and M is million. Against the one run at
9863065, the Go client's appends of 10 KiB and 1 MiB were slower in all three runs. The p99 of its subscribers was over twice as high in
two, and that of small appends over plain gRPC was higher in all. These differences were not traced.

| Operation | Go client | Plain gRPC | HTTP | Server-sent events | CLI | KurrentDB adapter |
| --- | --- | --- | --- | --- | --- | --- |
| `sensor/replay` | 1.89M, 2.43M, 2.74M | 784k, 1.39M, 1.4M | 640k, 970k, 944k | 858k, 1.28M, 1.42M | 529k, 847k, 786k | 127k, 180k, 157k |
| `sensor/prefix` | 562k, 728k, 685k | 554k, 660k, 635k | 374k, 519k, 526k | 441k, 534k, 519k | 343k, 451k, 470k | 104k, 136k, 140k |
| `sensor/type` | 170k, 225k, 217k | 170k, 212k, 220k | 177k, 219k, 202k | 175k, 205k, 217k | 103k, 132k, 128k | 29k, 37.6k, 38.8k |
| `sensor/hot-stream` | 1.04M, 1.33M, 1.38M | 869k, 1.14M, 1.19M | 605k, 829k, 751k | 701k, 834k, 868k | 546k, 720k, 672k | 138k, 167k, 161k |
| `sensor/cold-streams` | 15.3k (9.09), 22.5k (6.37), 10.9k (7.14) | 16.3k (9.54), 22k (6.66), 22.1k (6.46) | 8.62k (11), 14.4k (8.58), 10.6k (9.34) | | | 13.9k (9.73), 18.7k (8.77), 18.3k (7.84) |
| `sensor/append` | 127k (14), 181k (13.8), 213k (8.1) | 47.9k (39.7), 61.9k (34.8), 58.5k (35.1) | 40k (78.3), 51.8k (55.3), 54k (54.3) | | 84.2k, 111k, 101k | 28.1k (70.7), 47.2k (43.5), 34.5k (55) |
| `sensor/append-hot` | 130k (16.1), 246k (7.84), 223k (8.96) | 47.1k (40.7), 59.9k (36.6), 51.9k (40.2) | 41k (72.7), 54.7k (52.2), 55.2k (51.7) | | 99.1k, 110k, 123k | 32k (62.5), 34k (62.5), 36.8k (52) |
| `sensor/subscribers` | 716k (165), 720k (54), 719k (127) | 710k (146), 722k (53.2), 722k (49.7) | | 661k (403), 707k (62), 703k (59.1) | | 74.5k (13.7), 74.8k (6.11), 74.7k (6.24) |
| `4-sites/merged` | 1.51M, 2.34M, 2.32M | 967k, 1.2M, 1.34M | 625k, 902k, 824k | 769k, 1.18M, 951k | 606k, 859k, 820k | 123k, 183k, 179k |
| `4-sites/type` | 116k, 163k, 163k | 130k, 174k, 174k | 130k, 195k, 205k | 99.8k, 162k, 132k | 69.2k, 107k, 101k | 18.2k, 39.1k, 32.5k |
| `100B/replay` | 2.61M, 3.45M, 3.7M | 1.16M, 1.79M, 1.71M | 901k, 1.32M, 1.29M | 1.29M, 1.72M, 1.61M | 884k, 1.36M, 1.26M | 143k, 194k, 179k |
| `100B/cold-streams` | 32.3k (4.35), 33.2k (4.19), 32.1k (4) | 35k (3.79), 37.7k (3.23), 37.8k (3.23) | 10.1k (10.2), 10.8k (7.74), 12.1k (7.62) | | | 28.2k (5.44), 29.2k (4.7), 30.2k (4.13) |
| `100B/append` | 188k (8.77), 215k (7.74), 192k (8.51) | 51.9k (38.4), 65.1k (32.6), 57.6k (36.4) | 56.3k (52.7), 58.6k (47.6), 54.2k (52) | | 109k, 109k, 121k | 30.1k (67.6), 44.5k (43.3), 40.2k (60.7) |
| `10KiB/replay` | 69.7k, 95k, 86.8k | 61.1k, 87.1k, 82.9k | 62.8k, 70.7k, 66k | 56.6k, 77.9k, 66.2k | 36.6k, 44.2k, 38.3k | 48.2k, 69k, 58k |
| `10KiB/hot-stream` | 52.9k, 72.4k, 69.2k | 63k, 77.4k, 77.3k | 61.7k, 90k, 79.5k | 40.9k, 62.9k, 50.1k | 17k, 21.7k, 19.8k | 46.1k, 51.1k, 51k |
| `10KiB/append` | 11.4k (17.3), 13.1k (15), 10.2k (21.2) | 13.3k (15), 15.1k (13.4), 13.3k (13.9) | 11.1k (20.6), 11.1k (21.6), 10.8k (20.4) | | 8.89k, 5.85k, 9.75k | 12.8k (14.6), 12.9k (14.8), 13.3k (14.8) |
| `1MiB/replay` | 774, 926, 903 | 832, 755, 905 | 551, 632, 613 | 474, 524, 602 | 322, 421, 409 | 617, 869, 863 |
| `1MiB/hot-stream` | 645, 673, 678 | 839, 877, 856 | 521, 632, 653 | 394, 477, 425 | 196, 193, 192 | 590, 741, 616 |
| `1MiB/append` | 112 (104), 165 (85.5), 127 (84.5) | 106 (115), 198 (62.2), 175 (77.3) | 113 (92.2), 167 (87.5), 162 (72.7) | | 69.8, 94.9, 96.8 | 145 (81.4), 164 (89.6), 195 (64.3) |

## Restart, overload and large appends, bf0869f

These ran one after another on a 32-vCPU AMD EPYC virtual machine. The full-size catch-ups are in
[catch-up-interference.md](catch-up-interference.md#slow-commits-that-the-catch-up-does-not-cause).

| Restart at 100 million events | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Ready, s | 0.266 | 0.319 | 0.282 |
| Rebuild, thousand events/s | 2,033 | 1,936 | 2,001 |
| Live p99 before; during, ms | 1.73; 2.08 | 2.26; 2.77 | 1.63; 2.42 |
| Ratio with the deletion | 1.79 | 1.60 | 2.05 |

b5ffb00 ran on another machine, so the faster rebuild is not attributed to a change.

| Overload | Capacity, thousand/s | Accepted at twice that |
| --- | --- | --- |
| One core, one client | 171, 172, 172 | 171, 170, 165 |
| Four clients | 160, 126, 134 | 133, 142, 145 |
| 16 KiB, Go client | 6.98, 6.59, 6.57 | 6.97, 6.99, 7.14 |
| HTTP | 6.08, 6.31, 6.28 | 6.44, 3.85, 5.27 |
| HTTP, one core | 3.85, 4.72, 4.39 | 3.01, 1.89, 2.64 |

HTTP on four cores kept 95–103% in [overload.md](overload.md#large-events). The difference was not traced.

Appends of 1 MiB were slower in the interface table than at 9863065, so 81a38e8 and bf0869f alternated with cells of 1.5 s.
The Go client had 173, 158 and 167 per second against 186, 147 and 155, and HTTP 172, 142 and 170 against 179, 159 and 174.
So the chunked reads of large gRPC messages are not the cause. Earlier commits were not compared.

Simultaneously with each other, three backlogs of 7 MB used 95.0, 95.1 and 95.6% of 2 Mbit/s, and realms with a 10 ms and a 100 ms fsync had no election in 40 s.
