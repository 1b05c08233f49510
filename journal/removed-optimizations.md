# Which optimizations pay

## Problem

Five mechanisms had been measured only together with other changes, or only in microbenchmarks: [io_uring and raw sockets](wake-ups.md),
the prefetch instructions, and [the lazy chain hash and the batch's event table](append-cost.md). Each must gain 5% by itself, or leave the product.

## Method

`experiments/removed-optimizations/variants.patch` disables each one in 4032d64, and has the commands. Variants ran in random order
on an otherwise idle 32-vCPU virtual machine, with the uniform payload. The main job has two parts, so both were measured:
a catch-up of six one-node sites with a million events each, and the appends of a five-node site. Cells are the median and range of six runs.

| Without | Catch-up, s | CPU of headquarters, s | Thousand appends/s, 3,072 in flight | Nodes' µs per append |
| --- | --- | --- | --- | --- |
| Nothing | 2.76 (2.35–3.40) | 22.7 (20.4–24.3) | 358 (337–374) | 22.3 (21.3–23.3) |
| io_uring | 2.88 (2.26–3.35) | 22.8 (21.8–23.6) | 367 (326–389) | 22.2 (21.3–24.3) |
| Raw sockets and inline sends | 2.95 (2.21–3.24) | 23.9 (22.3–25.6) | 353 (326–374) | 22.9 (22.5–23.7) |
| Prefetch instructions | 2.61 (2.05–3.25) | 22.4 (20.6–28.4) | 342 (336–369) | **24.5** (22.9–25.1) |
| Lazy chain hash | 2.83 (1.85–3.99) | 22.7 (21.1–25.3) | 360 (342–362) | 22.9 (22.3–23.6) |
| Event table | 2.75 (2.01–4.11) | 22.5 (21.4–27.8) | 356 (318–367) | 22.8 (22.0–25.2) |
| All five | 2.52 (2.26–3.48) | 22.3 (21.7–26.1) | 350 (323–374) | 25.6 (24.5–27.4) |
| For comparison, eaad2ed | | | 391 (375–423) | 20.1 (19.3–21.3) |

| At 750 appends/s with one subscriber, three runs, without | CPU per append, ms | p50, ms |
| --- | --- | --- |
| Nothing | 2.35, 2.46, 2.39 | 1.26, 1.28, 1.24 |
| io_uring | 2.70, 2.47, 2.61 | 1.28, 1.15, 1.24 |
| Raw socket calls, but with inline sends | 2.65, 2.74, 2.84 | 1.22, 1.34, 1.31 |
| Raw sockets and inline sends | **3.11, 3.21, 2.98** | 1.41, 1.42, 1.30 |
| Those and io_uring | 2.91, 3.15, 3.13 | 1.26, 1.38, 1.37 |
| For comparison, eaad2ed | 1.75, 1.87, 1.85 | 1.08, 1.18, 1.16 |

The time of so short a catch-up varies by 20%, so it cannot show 5%. Its CPU time varies less, and is unchanged without all five.

## Decisions

| Mechanism | Its own gain | Decision |
| --- | --- | --- |
| io_uring | None in a catch-up, at the peak rate or in latency. At 750/s the nodes use 9% more CPU time without it, which is 0.03 cores each. | Removed: `io-uring.patch`. That gain does not justify a second path to durability, which the simulation cannot run. |
| Lazy chain hash | 3% of the CPU time at the peak rate, within the noise | Removed: `lazy-chain-hash.patch` |
| Event table | 2%, likewise | Removed for two Go maps: `event-table.patch` |
| Raw sockets | At 750/s the nodes use 30% more CPU time without them, or 20% once io_uring is gone, and the p50 is about 10% higher | Kept |
| Prefetch instructions | At the peak rate the nodes use 10% more CPU time without them | Kept |

Each patch names the commit that it applies to.

Wrong guess: that raw sockets gain nothing once [ordinary system calls](release-regressions.md) wake the runtime's monitor thread in every commit.
