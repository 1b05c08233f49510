# A replay of one origin omitted the client's own forwarded append

An independent model tester found it. A replay with one realm in `Origins` returned without an append that this client had forwarded there,
while the mirror was stalled. It was a lead from reading, which a test confirmed.

## Cause

Only `Realm` and the stream prefix made it a read of one realm, which must wait or fail.

## Fix

One literal origin counts too.

## Test

`TestUnmirroredAppendFailsOnlyTheReadsThatWouldOmitIt` in `client`.

## Cost

Such a replay gets `unavailable` until the mirror has the append.
