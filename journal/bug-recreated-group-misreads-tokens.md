# A group that was created again applied events twice

An independent model tester found it. A group by stream was deleted and created again with 16 origins, and so by origin. The example read
model then counted 30 instead of 25.

## Cause

The application's tokens are keyed by shard index, which then stood for other events.

## Fix

`Page.Tokens` starts each token with the shard key and count. A member refuses another layout, and a token that covers an origin of another
shard. Before it starts any events at the beginning, it checks the tokens of all shards.

## Test

`TestGroupThatIsCreatedAgainRefusesTheTokensOfAnotherLayout` in `internal/consumergroup`.

## Cost

Two more calls of `LoadTokens` while a shard has no progress. These tokens no longer resume a plain replay.
