# Mirrored events through Raft, or watermarks

Headquarters must hold each site's events on a majority of its nodes. The product copies blocks between peers outside
Raft and commits only a watermark. That needs mechanisms of its own: reports with boot epochs, the choice of a source,
and rules for membership changes. Putting the blocks into Raft entries would replace most of them. This experiment asks
what that costs. It is `experiments/mirrors-through-raft/mirrors-through-raft.patch`, for commit 9a5be18.

```sh
experiment=$PWD/experiments/mirrors-through-raft
git worktree add ../mirrors-through-raft 9a5be18 && cd ../mirrors-through-raft
git apply $experiment/mirrors-through-raft.patch && make build
$experiment/measure.sh bin/realmlog watermarks-unpaced raft-unpaced watermarks raft
```

## The Raft variant

- The node with the uplink verifies the chain once and proposes the blocks as they are, still compressed. A command has
  up to 25 blocks, about 400 KB. Each origin has one command in flight while the next collects.
- The apply loop hands blocks to one goroutine per mirror, so indexing runs in parallel and appends do not wait for it.
- Mirrors are synced only at checkpoints, because the WAL has the bytes.
- Links, pacer, indexes and merged order are the same code. A watermark command still marks the append boundary, but
  waits for no reports.

Every run passed the benchmark's verification. The variant was not run under faults and does not handle forks.

## Measurements

Eight one-node sites with 1 million events each, uncapped links, 750 appends/s at each site and at headquarters, whose
five nodes have four cores each. One otherwise idle 32-vCPU machine with one disk. The pacer is off, to compare the
designs and not the feedback. Three runs each, in alternating pairs. Rates include 1.1 to 1.5 s until the last site has
reconnected, which hides part of the difference.

| Without pacer | Watermarks | Through Raft |
| --- | --- | --- |
| Million events/s | 1.97, 2.96, 2.73 | 2.08, 1.98, 1.89 |
| Live p99 at headquarters, ms (3 to 4.5 before) | 46, 33, 35 | 130, 156, 143 |
| CPU seconds of headquarters | 56, 40, 40 | 44, 42, 44 |
| GB written by the machine | 1.45, 1.40, 1.40 | 2.93, 2.93, 2.95 |
| Highest memory of a node, MB | 268, 245, 247 | 410, 428, 418 |
| Freshness p99 afterwards, ms | 161, 169, 139 | 141, 160, 141 |

By the medians, watermarks are 1.4 times as fast with a quarter of the live p99 and half of the writes. The first
watermark run was slower than its pair; the cause is unknown.

With the pacer, which is the default, the evidence is thin. On the idle machine, one watermark run gave 0.75 million
events/s at a p99 of 8.5 ms (2.6 before) for 72 CPU seconds. The Raft run after it hit the time limit of the script and
has no result. The other runs are from a machine at a load average of 140 to 320:

| Loaded machine | Million events/s | Live p99, ms | CPU seconds |
| --- | --- | --- | --- |
| Watermarks, paced | 0.31 | 118 | 76 |
| Raft, paced | 0.44, 0.38 | 270, 132 | 50, 55 |
| Watermarks, unpaced | 0.98, 0.50 | 177, 154 | 41, 51 |
| Raft, unpaced | 0.62, 0.53 | 181, 319 | 46, 46 |
| Raft, unpaced, indexing on the apply goroutine | 0.54 | 336 | 55 |

So the paced Raft variant was the faster one there, with the higher p99. These runs are too few and too noisy to rank.

## Wrong guesses

- A second consensus on the bytes was expected to cost much CPU. It costs about 8%, because an event is only about
  30 bytes in a compressed block.
- The design was expected to decide the rate. The pacer matters more: it divides the rate by 3.6.
- `write_bytes` in `/proc/PID/io` first showed gigabytes for a node with 750 appends/s. It charges a whole page cache
  folio per write: 132 KB for 400 bytes in a file zeroed in 256 KiB chunks, against 4.5 KB in one zeroed page by page,
  at the same fdatasync latency (0.20 ms). The patch reads `pgpgout` in `/proc/vmstat` instead.

## Decision

Watermarks stay, mainly for live latency, which is the condition on a catch-up. In one log an append waits behind the
blocks proposed before it: up to 3 MB with eight origins, and more with forty. One shared, smaller window would shorten
that wait at a lower rate; it was not tried. No tuning removes the second write of every byte.
