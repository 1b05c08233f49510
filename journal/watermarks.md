# Watermarks

Problem: mirrored events bypass the Raft log, so something must establish that a majority holds the same prefix durably,
within 250 ms, for up to 199 origins, at no cost when idle.

## Who proposes

Nodes report different positions, and two chain hashes at different positions say nothing about each other. Only a log
that contains both marks shows that they are in one history.

| Option | Assessment |
| --- | --- |
| The leader checks against its own mirror | Not built. A leader that is refilling its mirrors would stall every origin. |
| All nodes report on one announced position | Not built. One more round per watermark. |
| The origin's receiver checks and proposes | Chosen. It has the longest copy. Each node batches its origins, at most one proposal per 35 ms. |

A watermark names its predecessor, so two proposers at once are harmless.

## Truncation

Dropping a tail that conflicts with the receiver looks safe because it is above the watermark. It is not: a watermark
based on that tail's report may be in flight, and would commit without its bytes. Only bytes that contradict committed
state, or that follow confirmed damage ([simulation.md](simulation.md)), are dropped. A conflict between two tails that persists is reported as a fork.

Removing a voter has the same race, so every node first stops counting that voter, and the check follows.

## Batching

Each batch of a live tail costs one fsync on five nodes. Syncs run in rounds of at least 15 ms, and 1 ms per mirror,
which bounds a node at 1,000 a second.

| Tail interval, 40 sites at 750 events/s, no delay on the links | Readable at headquarters, p99 | Uplink bytes per live event |
| --- | --- | --- |
| 80 ms, proposals every 25 ms (6 runs) | 141 to 194 ms | 49 |
| 120 ms, proposals every 35 ms (10 runs) | 182 to 195 ms | 44 |

The command is that of [pacing.md](pacing.md). At 80 ms, one site's p99 was 153 ms at 100 ms round trip and 404 ms at 600 ms;
at 120 ms, on a more loaded host, 256 and 469 ms.

With 199 live origins a round takes 200 ms, which with the tail interval exceeds 250 ms on a short link. One journal
file for all live tails would need one fsync per round. It is not built, and that fleet size was not measured here.

During catch-up, finding the append boundary after each sync took 10% of a node's CPU, and the syncs 8%. A mirror with a
backlog is now synced every 200 ms. Together with the core limit of pacing.md, that took the CPU time for 12 million
events from 84 and 94 s to 79 and 87 s, on a loaded host.
