# One slow `AppendStream` client stopped a node's state machine

An independent model tester found it. A client that did not read its outcomes uploaded a request for some seconds. The node then applied nothing until its restart,
and each retry took the next leader.

## Cause

It was a regression of the fix for [slow uploads](bug-host-name-aborts-append.md). Progress reports became a second sender on a channel of capacity 1, while the state machine
still sent on it with a blocking send, under a comment that this never blocks.

## Fix

Both send without blocking. The other blocking sends on such channels were read, and none runs on the state machine's goroutine.

## Test

`TestOutcomeDoesNotWaitForASenderThatHasAProgressReport` in `internal/server/grpcapi` failed before. The fix costs nothing.
