# Live latency while an empty node rebuilds

## Problem

A rebuild should reach 1 million events/s with the live p99 within twice its value before. On an idle 32-core machine
with 100 million events, `realmlog bench restart` had 1.54–1.74 million/s, but the p99 went from 1.6 to 5.8 ms.
**The target is still missed. No variant had a clear gain, so none was adopted.**

## Variants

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
  is on the disk of the other nodes' WALs, which separate machines would not share. A likely cause, not verified: discards.
- Of these 259 appends, 243 overlapped a sync in some node's Raft directory that took at least half as long as the append.
  That time includes waiting for a core.
- The server's p99 was 5.2, 5.9, 8.9, 5.7 and 9.7 ms over the phase, and 4.2, 5.0, 4.6, 3.6 and 7.9 ms during the fetch. The client's
  is about 1 ms higher, and was 3.4, 2.2, 3.5, 3.0 and 8.8 ms before. So the deletion does not explain the second run.

## Open questions

- Whether the same holds at 100 million events on 32 cores, where merges are larger and the baseline is lower.
- The ratio with one disk per node, or with the deletion measured as a phase of its own.
- What delays appends after the fetch. The final sync and the new node's WAL catch-up are candidates.
- Whether the 20% sleep gains anything once the deletion is excluded. It costs about a quarter of the rate, and was not
  tested for convergence under the full write rate.
