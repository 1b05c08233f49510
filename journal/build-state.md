# What the scheduler keeps in memory

## Problem

Takeover time and memory must not grow with finished runs. Headquarters must show the builds of 40 sites without folding
their heartbeats, while 200 million mirrored events arrive. And a simulator must be able to drive the decisions.

## Options

These were compared by reasoning; only the last was built.

- **Fold the merged order.** Every realm's state is in memory, so queries are simple. But each headquarters node would decode
  every site's runs during a catch-up.
- **Fold the own log and some prefixes of each mirror.** The state then depends on how several logs interleave, so two nodes
  can differ, and a checkpoint needs one cursor per origin.
- **Fold the own log only.** The scheduler copies other realms' requests into local events, with the import cursor in the
  same append. A checkpoint is one position. It reads three streams per origin: the job catalog, the outbox for this realm
  and the invalidations. Queries about other realms read their mirrors on demand.

A million finished runs are a million partitions, so partitions are not in memory either. Each partition event carries the
whole record, and the scheduler reads the last one from the local store. Reverse lineage is a stream per instance.

Mirrors are polled four times a second, not subscribed to. That adds up to 250 ms per hop between realms, and needs no
goroutine per origin in front of the deterministic logic. With 40 idle sites it took 0.4% of a core on the headquarters
leader, half of it in the status call that lists the mirrors. It was not measured during a catch-up.

## One round at a time

The scheduler plans a round, appends its decisions concurrently, and plans the next only after it has folded them. So it
never accounts for decisions in flight. After an unknown outcome it starts a new epoch, which fences the late append.
The cost is that a want can wait for the previous round: up to one commit, on top of the three that it needs
(`WantCreated`, `RunScheduled`, `RunStarted`). Pipelined rounds were not tried.

## Measurements

Five nodes with 4 cores each and 20 workers, on a 32-core host whose load average was between 55 and 170 from other work.
Each figure is from one run.

| Case | The disk's own fsync | 10 ms added to each fsync |
| --- | --- | --- |
| No-op runs per second, 200 slots, through a backfill | 1,548 over 30,000 runs; 1,415 over a million | 1,333 over 8,000 |
| Want to process start at 100 wants/s with 200 runs live, p50; p99 | 21 ms; 48 ms | 81 ms; 99 ms |
| SIGKILL of the leader until a new want is satisfied, three kills | 98–141 ms after 30,000 runs; 76–122 ms after a million | 138–145 ms |

After a million runs the leader's live heap was 85 MB, and the orchestrator's part was below 2 MB. Leadership moved at least
once during those 12 minutes; the cause was not examined. A run costs 8 events and about 200 bytes of disk with indexes.
After a kill of all five nodes, the first want was acknowledged after 5.5 s and satisfied 90 ms later.

## What the tests found

- A parent was woken by its input's `WantSatisfied`, one round after the input's run had freed its slot. With one slot,
  lower priority work took the slot in between. The fold now wakes the parent at `RunSucceeded`.
- The ID of a run's terminal event was the worker's nonce and the state. That is unique in the run stream, but the same
  append writes the partition stream, so a worker's second success for one partition was refused as an ID conflict. The
  simulated workers generated their own IDs and could not show it; the first rebuild on real processes did.
- The seeded simulation of two racing schedulers passed 400 seeds, but its 12 default seeds caught only one of six
  deliberately removed safety conditions. The races need two appends within one commit of each other, and the epoch and
  the partition version hide each other's absence. Each race now has a test that orders the appends itself, and all six are caught.
