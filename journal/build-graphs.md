# Scheduling large graphs, and listing long histories

## Problem

Five ordinary loads made the orchestrator slow or fail. Each is now a scenario of `realmlog bench builds`.

| Load | Cause |
| --- | --- |
| 250 partitions that share 720 unbuilt inputs | One want per parent and input, in a first-in, first-out queue. Each evaluation read every input again. |
| A taint with 30,000 consumers | The rebuilds were older than a later want of equal priority, and took every slot |
| A running total over 1,100 hours | Each want carried all its ancestors, so the depth was limited to 1,000 |
| Lists by state | Every want or run ever created was read and described, unless it was active and local |
| Idle subscribers with a type filter | Every append woke all of them |

## Where the edges live

One want per input needs another record of who waits for it. The options were compared by reasoning.

- **In the log**, as one event per parent with its missing inputs. For 256 x 2,000 that is about 15 MB of events, and 512,000 edges in the state and
  checkpoint of every node. Nodes of format version 1 could not fold it.
- **No wants for inputs at all.** Attempts, runs and other realms all refer to wants, so this would have changed the most.
- **Chosen: in the scheduler's memory.** A new scheduler resolves each waiting partition once. The events are unchanged, so either release can take over from the other.

Two things then need care after a failover. An input's want looks unneeded until its parents have been resolved, and canceling it would kill
its run; so such wants are canceled only when nothing else is pending. And a failed input looks as if it had never been requested, which would
give it further attempts; so the state keeps the last failure of each input, and fails only the wants that are older.

## Ranks and cycles

A local input's want is no longer replaced when its rank changes: the rank travels along the edges. Local cycles are found exactly, by a search when
edges are added. Only wants for other realms carry ancestors. The earlier tie-break compared whole lists of ancestors, which costs the depth per comparison.

- A tie-break by depth makes the best rank circle any cycle. But a partition that reads all links of a chain then causes a quadratic count of updates.
- Chosen: the count of realm crossings. It is 0 in a local graph, and rises on every cycle across realms.

A chain still needs a limit, because a job without a base case would run for ever. It is 100,000, which is 11 years of hours.

## Lists

A terminal state has its own event type, so the type index finds it. That orders the list by end instead of by creation.

For another realm's active items, headquarters could follow every mirror, which [was rejected](build-state.md) for its cost during a catch-up. The
position of the oldest open item is not enough: one long run would pin it. So the owner publishes up to 256 ranges of positions that contain its open items,
after every 500 ends plus one per 16 open items. A site of format version 1 publishes none, and is scanned with one read per item.

## What each change gains

These are counts and virtual times from the package's tests, so the host's load does not affect them.

| Change | Load | Without it | With it |
| --- | --- | --- | --- |
| One want per input | 60 partitions with the same 100 inputs | 6,060 wants, 24,487 reads | 160 wants, 18,901 reads |
| The cache of partition heads | The same | 18,901 reads | 681 reads |
| Evaluation by rank instead of by age | A want after a backfill with 10,000 inputs; commits take 10 ms | Scheduled after 560 ms | Within 20 ms |
| Rebuilds as background work | A want after a taint with 100 consumers of 1 s, on 20 slots | Scheduled after 4.6 s | Within 20 ms |
| Scans by end event, and one read per ended item | Four lists at headquarters over 2,800 runs | 22,551 reads | 5,719 reads |
| Published ranges of open items | The same | 5,719 reads | 495 reads |

## On real processes

The commands are in [release-figures](release-figures.md#large-graphs-and-histories). The nodes and workers of eaad2ed and of this design alternated, three times each.

| Scenario | Figure | Before | After |
| --- | --- | --- | --- |
| `shared-inputs` | Unrelated want, p99 | 65, 56, 52 s | 60, 71, 77 ms |
| | Wants, without the unrelated and live ones | 180,250 | 970 |
| | CPU of five nodes | 132, 110, 103 s | 10, 13, 13 s |
| The same without `--work-dir` | Unrelated want, p99 | 31, 38, 45 s | 338, 330, 289 ms |
| `rebuilds` | Unrelated want, p99 | 11.3, 9.9, 9.6 s | 240, 248, 228 ms |
| | Duration | 16.1, 14.9, 14.6 s | 16.8, 16.5, 16.0 s |
| | CPU of five nodes | 45, 44, 44 s | 51, 51, 52 s |
| `subscribers` | CPU ratio | 2.8, 2.8, 3.0 | 0.98, 1.01, 0.98 |
| `burst` | Free slot to start, p99 | 74, 75, 74 ms | 78, 78, 79 ms |
| | CPU of five nodes | 25, 27, 26 s | 29, 31, 31 s |

`chain` failed before. `lists` did not end within the 170 s allowed for it. In one run on a loaded host with three nodes, each list that scanned the history had taken
12 to 17 s, and a page up to 1.4 s. Now a whole list takes at most 0.1 s.

The burst already met its target, so rounds were not pipelined. It and the rebuilds now use 16 to 20% more CPU. The two commits differ in much
besides the scheduler, and the cause was not examined.

**A wrong guess.** The first measurement of shared inputs missed the target, and the budget of a round was the suspect. But timing a round's phases showed that
most of the longest ones were spent waiting for commits. The 20 workers were creating 180,000 files on the nodes' filesystem. With those files in memory the p99 fell from 330 to 71 ms, without a change to the scheduler.

**What remains.** The rebuilds are no-op runs at 1,800 per second, so rounds have 100 to 400 decisions, and an unrelated want waits for a whole one before its own.
Smaller rounds for background work should shorten that and cost throughput. That was not tried.
