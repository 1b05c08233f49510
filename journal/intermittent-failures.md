# Intermittent failures

## Method

Test binaries of e6ebb12 with the race detector ran for 320 s on 34 machines with 8 cores. Thirty more ran simulations, as did 27 of the
first group at the lowest priority in the second half. There were 6,665 passes of top-level tests, among them 805 of `test/e2e` and 113 of `test/fault`.
Two tests of `test/deployment` and one of `test/compat` need the module cache, which these machines lacked.

## Tests

| Test | Failures | Cause | Change |
| --- | --- | --- | --- |
| Retry after a million events | 4 of 5 | Replaying the WAL took over 120 s | See below |
| Long replays under faults | 1 of 6 | No acknowledgement was registered for 59 s | See below |
| Stored fleet of the release | 1 | It waited for a slot between its two starts, and another fleet took a port | It keeps its slot |
| Verify after a timeout | 1 | It also counted the probes of the background comparison | It counts those with its context |

**Replay of the WAL.** After a restart, the log and its index already have the events that are applied again. So the filter matched every ID, and the node
scanned and decoded its block only to ignore the event. The search now ends at the position that is being applied. With the race detector on a loaded host,
appending a million events took 37 to 41 s. The restart exceeded 120 s in both eaad2ed and e6ebb12, and now took 56 s (one run each).
Each ID still costs a read of an index page, so a replay takes about twice the CPU time of the appends.

**Long replays.** An acknowledgement is registered after its operation is written to the history, which has one compressor per section.
In a block profile of a passing run, the calls of the load spent 2,333 s waiting for it, 44% of all their waiting time. Histories are now
not compressed under the race detector. The operations of the failed run were not kept, so this cause is likely but not proven.
The plan still overloads instrumented nodes, and then has only two or three faults.

## Simulations

Of 130,680 new seeds from 7,000,000,000, 11 failed. All were errors of the checks, and all pass at e6ebb12 with only the checks corrected.

| Simulation | Seeds | Failed |
| --- | --- | --- |
| Consensus: random faults; rollbacks with full disks | 38,976; 9,280 | 0 |
| Absent nodes with damage | 66,792 | 0 |
| Fleet | 3,072 | 0 |
| Rollbacks with full disks; upgrade; exports | 1,488 each | 0 |
| Readers across restores | 1,440 | 0 |
| Placed mirrors; on storage nodes | 1,728; 1,120 | 1; 0 |
| Archived mirrors | 1,728 | 5 |
| Deletion; with filtered copies | 1,472; 608 | 1; 4 |

Six compared the disks with the placement in a lagging node's view, after a committed release or relocation had deleted a copy.
The other five were gaps in the model of deletion: equal checkpoint pages in one entry, a run that starts after its successor was deleted, and a copy with no file to delete.

## Checks that a rewrite had dropped

The tests of the former rate controller were deleted with it. Five were ported to its successor, and three of them failed.
After a stall of 3 s the baseline stayed too high, and the model's p99 was 60 ms against a limit of 21 ms. 85e3fdf corrects the baseline.
