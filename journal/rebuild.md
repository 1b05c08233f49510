# Live latency while an empty node rebuilds

## Problem

A rebuild should reach 1 million events/s with the live p99 within twice its value before. On an idle 32-core machine
with 100 million events, `realmlog bench restart` had 1.54–1.74 million/s, but the p99 went from 1.6 to 5.8 ms.

Two deletions contributed: the benchmark's own of the node's directory, and the node's of merged index runs. The first is now
a phase of its own, and `vfs` frees a removed file in small steps. The [result](#result) meets the target.

## First variants

None had a clear gain, probably because all of these figures include the benchmark's deletion.

Each run had 10 million events and five nodes on one of five 8-core virtual machines (ext4 without a journal, mounted with
`discard`). Their latency varies much, and a high p99 before lowers the ratio. Most variants ran once, which can only
exclude a large gain. The switches and the tracing are in `experiments/rebuild/variants.patch`.

| Variant | Million events/s | p99 before → during, ms | Ratio |
| --- | --- | --- | --- |
| Unchanged | 1.33–1.48 | 2.7 → 7.1, 3.5 → 7.8, 2.9 → 6.4 | 2.6, 2.2, 2.2 |
| Tracing only, nine runs | 1.30–1.73 | 2.1–7.4 → 4.8–12.6 | 1.6–2.3 |
| The fetch sleeps for 20% of its running time | 1.09–1.25 | 3.1 → 4.9, 3.0 → 9.7, 3.8 → 4.6 | 1.6, 3.2, 1.2 |
| The same with 40% | 0.83 | 3.9 → 6.7 | 1.7 |
| Index writes limited to 80 MiB/s | 1.49 | 1.9 → 6.4 | 3.4 |
| Removed files truncated in steps of 1 MiB | 1.85 | 2.1 → 6.5 | 3.2 |
| `sched_yield` before each block and index write | 1.60 | 3.3 → 6.9 | 2.1 |
| The last three and the 20% sleep together | 1.11 | 3.2 → 7.7 | 2.4 |
| Writeback in units of 64 KiB instead of 256 | 1.49 | 3.9 → 7.9 | 2.1 |
| Writeback in units of 1 MiB | 1.65 | 2.8 → 7.1 | 2.5 |
| `GOGC=800` | 1.43–1.62 | 2.9 → 6.0, 2.2 → 9.3, 3.0 → 6.6 | 2.1, 4.2, 2.2 |
| Diagnostic: files that a node removes keep their blocks | 1.60 | 2.5 → 4.7 | 1.8 |
| Diagnostic, unsafe: no writeback or sync of logs and indexes | 1.26–1.68 | 2.7 → 6.6, 3.5 → 4.4, 10.2 → 12.5 | 2.5, 1.3, 1.2 |
| Both diagnostics | 1.33 | 160 → 9.2 | Invalid: a stall in the baseline |

## When the slow appends occur

The wrong guess behind these variants was that the fetch alone causes the tail. Eleven of the runs traced appends in the
server. Of their slowest 1%, 324 of 602 began before the fetch did.
Of the other 278, 61 began during an index flush and 38 during a merge, which each ran for 12–21% of the fetch.

Five more runs, with tracing only, also recorded the boundaries of each step. Their ratios were 1.8, 3.2, 2.8, 2.2 and 1.3.

| Step of the measured phase | Seconds | Appends among the slowest 1%, per run |
| --- | --- | --- |
| The benchmark kills the node and deletes its directory | 0.24–0.37 | 27, 6, 43, 31, 41 |
| The process starts | 0.03–0.21 | 0, 0, 0, 0, 0 |
| The fetch | 5.4–7.3 | 16, 27, 3, 8, 15 |
| From then until the node is ready | 0.35–0.57 | 8, 19, 0, 10, 5 |

- The kill and deletion take under 6% of the phase and have 57% of the slowest appends, before the empty node runs. The deletion
  is on the disk of the other nodes' WALs, which separate machines would not share. The next section confirms that discards delay syncs.
- Of these 259 appends, 243 overlapped a sync in some node's Raft directory that took at least half as long as the append.
  That time includes waiting for a core.
- The server's p99 was 5.2, 5.9, 8.9, 5.7 and 9.7 ms over the phase, and 4.2, 5.0, 4.6, 3.6 and 7.9 ms during the fetch. The client's
  is about 1 ms higher, and was 3.4, 2.2, 3.5, 3.0 and 8.8 ms before. So the deletion does not explain the second run.

## What delays a sync

All later figures are from 18 cores of a 32-core virtual machine **whose other cores were loaded**. Its p99 without a rebuild
ranged from 1.7 to 8 ms, and followed the host's steal time.

`experiments/disk-interference` writes and syncs 4 KiB in four files 750 times per second, and times the third to finish.
Each bulk workload ran once, for 2 s at 96 MiB/s, on a virtio disk.

| Bulk workload | Size of a step | p99, ms |
| --- | --- | --- |
| None | | 1.0; 3.9 in another run |
| Write and `fdatasync` | 256 KiB, 1 MiB, 16 MiB | 1.1, 1.9, 9.2 |
| Write and start the writeback, as `vfs` does at 256 KiB | 64 KiB, 256 KiB, 1 MiB, 4 MiB | 1.0, 1.3, 1.8, 3.4 |
| The same with `fdatasync` every 4 MiB; after `fallocate` | 256 KiB | 1.6; 1.6 |
| `O_DIRECT` | 256 KiB | 1.5 |
| Write and wait for the writeback, at 255 and 288 MiB/s | 64 KiB, 256 KiB | 1.1, 1.1 |
| Create a file, sync it and its directory, 50 per second | 4 KiB | 1.2 |
| Unlink | 1 MiB, 16 MiB, 64 MiB | 1.3, 2.7, 5.8 |
| Truncate | 256 KiB, 1 MiB, 4 MiB | 1.0, 1.1, 1.8 |

The size of one request matters more than the rate. Writes were small already, but a rebuild of 100 million events unlinked
about 3 GB of index runs, over 400 MB after one merge.

**Stepped removal.** `vfs.OS.Remove` unlinks at once, keeps a descriptor, and truncates by 512 KiB every 4 ms. A crash leaves
nothing for the node to clean up. A truncation would be visible through another link or descriptor, such as a backup tool's, so it
requires a link count of 0 and a write lease. Without them the file is freed as before.

## What each change gains

Only the rebuilding node's binary varies, in turn, at 10 million events. The p99 excludes the wipe. Each rebuild took 5.2–6.3 s.
A quiet second is one with at most 70 ms of steal time over all cores; that column is timed from the send, not the schedule.

| Rebuilding node | p99 during three rebuilds, ms | p99; p99.9 of their quiet seconds, ms |
| --- | --- | --- |
| 5a41a3a | 2.7, 3.3, 5.2 | 2.4; 4.8 |
| ad14f54 with a plain unlink: smaller index runs and `timeslice.Yield`, among other changes | 2.2, 3.1, 7.1 | 2.3; 5.4 |
| ad14f54 | 2.0, 2.0, 3.7 | 1.7; 2.6 |

An earlier comparison of stepped removal showed nothing: 6.8 and 3.1 ms without it, 4.6 and 5.2 ms with it.
At 100 million events, the one rebuild without it had a p99.9 of 19 ms and a maximum of 46 ms, in the second of its
largest discard. The two rebuilds with it just before had 8 and 18 ms.

**The wipe as its own phase** changes no product code. It lasts 1.6 s at 100 million events, which is 3% of the appends, with a
p99 of about 30 ms. If every append during the rebuild took no time, the p99 of both phases together would still be 3.3–3.4 ms.
So with the wipe included, no product can meet the target against a baseline of 1.6 ms. The baseline also grew from 10 to 30 s
and follows a warm-up, so ratios are not comparable with those above.

## Rejected

Whole runs differ more than variants do. `experiments/rebuild/time-slots.patch` therefore switches the variant every 200 ms within
a rebuild. Each figure has 3,000–8,000 appends; semicolons separate runs.

| Variant | p99, ms | Unchanged slots of the same run |
| --- | --- | --- |
| Diagnostic: the rebuilding process is stopped | 1.9; 3.2; 5.0; 2.7 | 2.8; 3.9; 6.1; 3.5 |
| `runtime.Gosched` in the sender, so that another thread polls the network | 2.2; 4.3; 4.6; 3.5 | The same |
| `sched_yield` around the sender's write | 5.4; 3.3 | 6.1; 3.5 |
| The sender writes 64 KiB instead of 256 | 5.1 | 3.5 |
| The rebuilding process under `SCHED_IDLE` | 2.8 | 2.8 |
| The fetch at about half its rate | 2.3 | 2.8 |
| Writeback in units of 64 KiB | 4.3 | 4.1 |
| Truncation by 128 KiB every 1 ms | 5.0 | 4.1 |
| Diagnostic: truncation is suspended | 4.3 | 4.1 |

- `Gosched` looked like the remedy after its first run, in which the slots had a fixed order. The last two runs used a random order, and
  the last had three nodes, so that the serving follower was in every quorum. It gained nothing there.
- Pacing does gain, but spends the whole margin of the rate.
- Copying a peer's index files was not built. It would avoid the merges, but needs a protocol, and runs that outlive the peer's own
  merges. All work of the rebuilding node together raises the p99 only 1.2–1.5 times.
- Wrong guess: that the leader serves the fetch. Profiles show a follower serving it, with a tenth to a fifth of a core.
- The WAL catch-up after the fetch still writes several MiB at once. It takes under a second, and was left alone.

## Result

`realmlog bench restart --events 100000000 --streams 2000000`, one run each, with a trace of the latencies in the load generator:

| Commit | Million events/s | p99 before; during the wipe; during the rebuild, ms | Ratio | Ratio with the wipe |
| --- | --- | --- | --- | --- |
| 9473670 with the WAL and socket changes up to 250d5bf | 1.94 | 2.99; 28.5; 4.86 | 1.63 | 1.82 |
| ad14f54 | 2.07 | 2.58; 33.0; 3.15 | 1.22 | 1.54 |

The load on the machine raises the baseline, which favors the ratio. In their quiet seconds the two runs went from 1.88 to 2.37 ms and
from 2.19 to 2.70 ms. Merges and truncations that outlast the node's readiness are not measured.

Three runs of b5ffb00 on an idle machine have much less margin. With the wipe counted, they would still miss:

| Seed | Million events/s | p99 before; during the wipe; during the rebuild, ms | Ratio | Ratio with the wipe |
| --- | --- | --- | --- | --- |
| 17277 | 1.53 | 1.58; 13.6; 2.91 | 1.84 | 2.13 |
| 30114 | 1.55 | 1.61; 11.6; 2.93 | 1.82 | 2.08 |
| 31731 | 1.64 | 1.43; 19.2; 2.67 | 1.87 | 2.39 |

Under 100,000 live appends/s, a rebuild of 8 million events converged in 6.1 and 6.5 s. In the second run the p99 went from 11.5 to 21.9 ms;
the first was stopped before its result.
