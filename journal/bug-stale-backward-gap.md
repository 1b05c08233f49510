# A stale backward read skipped events on a lagging node

An independent model tester found it. The second page of a stale backward read came from a follower that was cut off. It started at that
follower's head, so 150 versions were missing without an error.

## Cause

A backward start beyond the node's head was clamped to the head, also if it was the cursor of an earlier page.

## Fix

A stale backward replay whose cursor is beyond the node's head gets `unavailable`, with or without a history, because a backward page has no
token and its bare cursor is the documented way to continue. So does a read of a mirror with the history of a page, whose cursor may be from
the origin. A stream read is refused only with a history, since any `from` past the end is documented to start at the last version.

## Test

`TestBackwardReadDoesNotContinueOnALaggingNode` in `internal/store/machine` and `TestStaleBackwardReadSkipsNoEventOnAPartitionedFollower` in
`test/fault`. The model test had asserted the clamping, and now requires the refusal.

## Cost

Such a read fails until the node has caught up or the client moves to another one.
