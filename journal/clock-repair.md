# Repair after a clock error

## Problem

After a corrected clock error, the scheduler searched schedules, outboxes and lineage backwards for what the early ticks had built, and matched reasons as text.
Retention could have deleted any of those records, and then an early input stayed built.

## Options

| Option | Result |
| --- | --- |
| Keep more records from retention | Each narrower case had needed another kind |
| Taint every run in the range of positions, and at each owner every run for this requester | Also taints what clients have wanted. Two realms that request from each other pass the taint back and forth |
| **Each want and run inherits the position and time of its tick, and a taint names a range of ticks** | Chosen. The trace is in the partition's own record, which retention keeps |

The source of a trace starts with the realm that sent it, so a realm's range reaches only what that realm has requested. Its remainder is a digest, which names no third realm.
`scheduler/ticks/DIGEST/REALM` records which realms got a request, and retention keeps its last event.

There are two taints. The first has the ticks that are not due, and rebuilds nothing. The second has those that are due. In the other order,
the rebuild of a due input would rebuild a consumer that is not due.

## What failed

The taint first skipped retired realms. In 2 of 700 simulated seeds, such a realm returned with an early input. It now gets the taint too.

## Limit

The earlier release records no trace, so what it has built early is not found.

An error that is corrected during a longer power cut is not found either, and no rule can find it. A clock that steps 12 minutes ahead and is corrected in a cut of 20 gives the same readings,
and so the same log, as one that was 12 minutes behind, is corrected by that step, and loses power for 8. A linked realm that disagreed would have kept the step from being accepted.
Assuming the error would taint, at each restart, all that was scheduled since any step forward, or since any earlier outage, which looks like one. A job with sources is repaired by its late events.
