# Healthy subscribers were evicted in a loop

**Found by.** An independent model tester.

**Symptom.** 200 subscribers shared 100 Mbit/s. 80 s after one event of 1 MB, 4 had it, and the node had closed 2,612 connections.

**Cause.** A page that was unsent for 1 s counted as stalled, even while its connection was receiving it.

**Tried.** Sparing every such connection delivered the event in 17 s without a close. A second model tester then showed that 400 slow
readers held the whole class, and that every large read of others failed after 30 s.

**Fix.** Within the older half of the class, a connection is spared while its socket has a backlog and both sends data and gets
acknowledgements. Those clients finish in turn, and the other half serves the queue. A closed window, a silent link and an unread gRPC call
are always evicted.

**Test.** `TestEvictionSparesReceivingClientsOnlyWithinHalfOfTheClass`.

**Cost.** All 200 now have the event after 25 s, with 450 closed connections. Behind 400 readers at 16 kB/s, a read of 1 MB took 6.8 s once,
and then 0.01 s. A slow link behind a proxy that buffers whole pages still looks like a client that does not read.
