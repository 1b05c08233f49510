# A replay until the year 1 returned every event

An independent model tester found it. `until=0001-01-01T00:00:00Z` selected all events instead of none.

## Cause

That instant is Go's zero time, which means no bound.

## Fix

HTTP, gRPC and the command line move an explicit bound at that instant by one microsecond.

## Test

`TestReplayUntilTheZeroTimeIsEmpty` and `testdata/ambiguous.txtar` in `test/interfaces`.

## Cost

None.
