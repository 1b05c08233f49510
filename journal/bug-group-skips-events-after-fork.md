# A consumer group skipped events after a fork was resolved

An independent model tester found it. A member had processed events that a restore lost, and was catching up on inherited shards when the
fork was resolved. It never got the new events at those positions, and reported no error.

## Cause

The replay carries only the earliest token of the member's shards. The later tokens were checked once, at the start, and then covered events
by position alone.

## Fix

Before the first event of each origin and history, the reader checks again the tokens that are ahead of it and name another history.

## Test

`TestReaderReportsTheLostEventsOfAShardThatIsAheadOfIt` in `internal/consumergroup`.

## Cost

One read per such token, only for an origin with several histories.
