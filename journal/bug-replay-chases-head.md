# A replay without a wait had no fixed end

An independent model tester found it. A pipeline that copied 150,000 events to other streams of the same prefix went on to copy its own
output.

## Cause

Each page took the head anew, and the iterator continued until a page reached it. Stream reads did the same.

## Fix

After a first page that is not the last, the iterator reads the head with a filter that selects nothing, and ends there. It reads a page
that passes the head again with a lower limit, so that its token is exact. A cursor that jumps by the offset of a restore or fork makes it
read the head again. A stream read ends at the last version of its first page. The gRPC, Arrow and KurrentDB reads use the same iterators.

A backward read of one event was considered as the probe, but it can block on a lagging mirror or search a long history.

## Test

`TestReplayEndsAtTheHeadOfItsStart` and `TestStreamReadEndsAtTheLastVersionOfItsStart` in `api`. The test that counts majority round trips
now expects the one for the head.

## Cost

A replay of several pages makes one more linearizable read on the node and one in the Go client, and may read its last page twice.
