# Reads follow change

## Problem

The scheduler and the export planner read every origin at every poll. The scheduler read under the lock of the build state, so a stalled peer or archive delayed every build.
Timeouts that grew for each step limited the delay, and slow steps lost their work.

## Which origins

| Option | Result |
| --- | --- |
| Read an origin when its watermark advances | Sites append all the time, so that is nearly every origin |
| A subscription to the merged log | Decodes every event, and needs peers for placed mirrors |
| **The node that proposes a watermark counts the last events that are in no watched stream** | Chosen. It is replicated state, so no signal can be missed. A count of 0, as at format version 2, only causes a read |

With 1,000 idle origins, the planner takes no step and the scheduler makes under 400 reads in 10 s. It reads one unchanged origin in each poll, because lost events can return without a watermark.

## No wait under the lock

| Option | Result |
| --- | --- |
| Timeouts | Each stalled read still holds the lock for its timeout |
| Copy the build streams of all mirrors to the leader | A second store, whose size is that of all sites' builds |
| Suspend a step, and repeat it with the results of its reads | Results of different moments can show a want without the taint that precedes it |
| The same, and discard the results when the mirror changes | A step never completes if the origin keeps appending |
| **The same, with all results of a mirror at one position, which advances once they have been read again** | Chosen |

Local reads keep one timeout of 250 ms, for a damaged block.

## What failed

- The search for late events took a pending read for a backlog, and repeated rounds without a pause.
- The import of an answer ignored the error of one read, so it took a pending record for a readable one.
- The check for arrived inputs made one background read in each poll.

`go test ./internal/orchestrator -remote-mirrors` reads every mirror in the background. It found the last two.

## Limit

A step is repeated for each read that depends on the previous one, so its time is quadratic in the length of such a chain.
