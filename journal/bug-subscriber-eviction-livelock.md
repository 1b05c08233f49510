# Healthy subscribers were evicted in a loop

**Found by.** An independent model tester.

**Symptom.** 200 subscribers shared 100 Mbit/s. 80 s after one event of 1 MB, 4 had it, and the node had closed 2,612 connections.

**Cause.** A page that was unsent for 1 s counted as stalled, even while its connection was receiving it.

**Fix.** A connection is spared while its socket has a backlog and both sends data and gets acknowledgements. A closed window, a silent link
and an unread gRPC call are still evicted.

**Test.** `TestEvictionSkipsAClientThatIsReceivingItsPage`.

**Cost.** Reads of large pages wait longer behind slow but healthy readers. A slow link behind a proxy that buffers whole pages still looks
like a client that does not read.
