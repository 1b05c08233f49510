# The Go client aborted its own upload on a slow link

An independent model tester found it. With a host name as the endpoint, 4 MB over 2 Mbit/s ended with `outcome_unknown`. A single 1 MB event
had also failed at 0.5 Mbit/s.

## Cause

The client had two connections to the leader. Its probes queued behind the upload on one, so it moved to the other. The node also sent
nothing while a large message arrived, so after 3 s any other node seemed better.

## Fix

The client no longer leaves a connection that still receives bytes for another address of the same member. That alone did not make the test
pass, which revealed the second cause. The node now sends an empty batch of outcomes for each second in which bytes of a large append
arrive.

## Test

`TestBusyConnectionIsLeftOnlyForAnotherMember` and `TestNodeIsNotSilentWhileALargeAppendArrives` in `client`. `TestSlowAppendStaysOnItsConnection` checks a
whole upload, and fails without either part. It was once removed for depending on the load of the host, and passed 64 of 64 runs at a load average of 130 on its return.

## Cost

One timer per large message of an append stream.
