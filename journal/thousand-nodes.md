# 1,000 nodes on one host

The goal: 30 minutes at 30,000 events/s with a third of the uplinks down, random kills and a checked history, on 32 cores and
125 GiB. [performance.md](../docs/performance.md) has the result. Each figure here is from one run of `TestSoak`.

## First attempts

| `-rate`, `-batch-events`, duration | Result with 199 sites |
| --- | --- |
| 12, 96, 90 s | Overload. The test process, which holds all clients and link proxies, reached 20,000 open files. |
| 3, 32, 30 min | The kernel killed the test process for lack of memory in the final replays. Nodes held about 120 MiB each. Nothing was checked. |
| 3, 32, 5 min | No violation at 2,826 events/s, with no idle time and a load average of 1,300. |

The runs below had 18 cores to themselves, while the other 14 were busy.

## CPU

**Wake-ups cost more than events.** In an idle node, the runtime's monitor thread took 25% of the CPU time and its scheduler 28%.
At 150 events/s per site, applying them and encoding blocks took about 3% each.

| Change, in order | Site node under load; test process | Idle site node, mean; highest |
| --- | --- | --- |
| Start: 50 sites at 7,700 events/s, or 40 idle sites | 2.63% of a core; 1.9 cores | 0.89%; 1.65% |
| Fewer reports and shared ticks | 2.46%; 2.0 | 0.68%; 1.24% |
| `GOMAXPROCS=1` above 16 nodes per core | 2.16%; 2.2 | 0.63%; 0.94% |
| The client stops redialing (100 sites) | 1.65%; 1.4 for twice the sites | |
| Raw socket calls and io_uring, from the work on append latency (50 sites) | 1.34%; 0.8 | 0.57%; 0.86% |
| The same with `GOMAXPROCS=2` | 1.75%; 0.8 | 0.51%; 0.89% |

- **Reports.** A new applied index, verified position or contact time was sent to four peers at once, and each step of the
  coordinator woke the process again to end its pause. Those fields now wait for the next report, at most 1 s, so a stalled
  node may keep its link up to 1 s longer. Periodic work uses one grid of ticks per process. With 16 busy sites, CPU time did not
  change, and the freshness p99 was 205 and 194 ms before, and 190 ms twice after.
- **Redialing** was a bug that no one suspected. A client that was given an HTTP address and did not use the leader dialed gRPC on
  that port twice a second, forever. That was over 28% of the test process.

**The load was quadratic.** 8% of every site's operations were appends to headquarters, which every site mirrors. At the target
rate each node would have mirrored 4,000 events/s beside its own 150. `-hq-forward-rate 1 -hq-batch-events 2` leaves headquarters
about two small appends a second. All rows above have this shape, so its own gain was not measured. A longer tail interval for
large fleets was not built: it would delay builds across realms, and mirror syncs were only 3% of the profile.

**The rate needs batches.** 30,000 events/s here are about 350 appends/s of over 100 events each, and 250 reads/s. One host cannot
commit 30,000 single events a second in 199 Raft groups: each would take five fsyncs on one disk.

## Memory

Ten site nodes took about 200,000 events per site and a full replay. Three minutes later they held:

| | Resident MiB, mean; highest |
| --- | --- |
| Before | 117; 142 |
| An idle node drops its read caches and returns free memory | 50; 54 |
| And `GOMEMLIMIT=64MiB`, which now scales the caches, memtables and checkpoint threshold, with one core | 43; 48 |

22 MiB of each figure is the executable, which all nodes share. Memtables and stream heads stay, so a node with a long history
is larger. `dev` and the fault suite set `GOMEMLIMIT` from the host's memory; benchmarks do not.

## Disk

WAL files doubled up to 8 MiB on every node that wrote enough, however slowly. They now grow with the bytes between two
checkpoints, and smaller files are recycled too. I expected 4.5 MB per node and measured 7 MB: refused appends are in the WAL
as well, and a restart postpones the checkpoint. The ten copies of an event take about 300 bytes.

With 1,000 nodes the disk wrote 190 to 360 MB/s in the first minutes, with 2,500 to 3,700 flushes a second. One of five samples
had 800 threads waiting for it. It is the next limit after the CPU.

## The check

- Comparing event IDs was quadratic in a group's events, about 10¹² steps at this size by calculation. It uses a map now.
- The nodes stop before the check, and the reference order is read beside the final replays.
- The manifest is saved before those replays, which `realmlog-check -complete` can repeat. My first version left the realms out of
  it, and the soak **passed with 0 events**. The short plans' coverage assertions failed. Such a manifest is now an error.
- A binary history was not built. JSON costs about 20 µs of CPU per event, in parallel by realm.

| Fleet | Events | Final replays | Recording the logs | Check |
| --- | --- | --- | --- | --- |
| 20 sites | 5.3 million | 8 s | 3 s | 6 s |
| 199 sites | 5.4 million | 21 s | 3 s | 9 s |
| 199 sites of one node | 9.6 million | 17 s | 7 s | 10 s |

## Rehearsal

1,000 nodes on the 18 cores passed 3 minutes at 26,700 events/s with `-batch-events 192`. Site nodes used 10.3 cores and 50 MiB
each, headquarters 1.9 cores, and the test process 1.8 cores, 4 GiB and 10,800 files. The host had 15,000 threads. 6% of the
appends had an unknown outcome, against 1% with 130 sites.

## The 30 minutes

Seed 2604219712 at b7ed399 passed at 30,614 events/s, on all 32 cores; a few builds and tests ran beside it. The 665 to
821 running site nodes of each sample used 8 to 14 cores and 41 to 51 MiB each. 3% of the appends had an unknown outcome. The final replays took 2.5 minutes
and the check 50 s. Memory peaked near 73 GiB with 10 GiB of unrelated tmpfs files, against a predicted 85.
