# A consumer group skipped a backlog after another site's fork was resolved

An independent model tester found it. After `fork resolve` of a site that the group did not read, a rebalance made it skip 90 of 200 events
for good.

## Cause

A member's replay starts at the numerically lowest cursor of its shards. A resolved fork raises later cursors by over 2^44, so a new cursor
compared above an old one although it was earlier.

## Fix

The cursors are compared without their offsets. If an offset is unknown, the points of the tokens decide alone. The two other comparisons of
cursors in a group can only repeat work, because offsets never fall within a history.

## Test

`TestEarliestTokenIgnoresTheOffsetOfAResolvedFork` in `internal/consumergroup`.

## Cost

None.

## A related repeat

In a filtered copy only the cursor tells what a shard has processed, and a resolved fork raised the cursors of those events
above it. They are now compared without offsets too. `TestShardOfAFilteredCopyCoversItsEventsAfterAResolvedFork` shows it.
After a restore of the group's own realm, shards that are ahead of the others can still repeat events of a filtered copy.
