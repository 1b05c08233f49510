# A resume token restarted a replay during a rolling upgrade

An independent model tester found it. A token from an upgraded follower went to a leader of the previous release, and every event was
repeated with exit status 0.

## Cause

That release ignores the field, and the request had no cursor.

## Fix

The Go client also sends the token's cursor. If the token has none for that replay, it refuses an answer without a token. Other gRPC clients
must pass the cursor themselves.

## Test

`TestTokenIsNotIgnoredByANodeThatKnowsNone` in `client`.

## Cost

None.
