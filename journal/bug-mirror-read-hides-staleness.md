# A read of a mirror did not always show its staleness

An independent model tester found it. With `--json`, or when the mirror lacked the stream, the command printed no position and no last
contact of a site that was cut off.

## Cause

The line was omitted for JSON output, and `not_found` has no mirror status.

## Fix

The line goes to standard error in both cases. After `not_found` the command takes it from the node's status.

## Test

`testdata/ambiguous.txtar` in `test/interfaces`.

## Cost

One status call after `not_found`.
