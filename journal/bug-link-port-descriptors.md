# Idle connections to the link port ended a node

**Found by.** An independent model tester.

**Symptom.** 2,200 TCP connections without credentials used all 2,048 descriptors of a node, and its WAL failed.

**Cause.** The peer and link ports accepted without a limit, and kept each connection for 15 s.

**Fix.** Each port bounds its incomplete handshakes. Beyond the bound it closes the oldest of the host that has the most, so idle
connections keep no node out.

**Test.** `TestIdleConnectionsAreBoundedAndKeepNoNodeOut`.

**Cost.** Above 1,024 simultaneous handshakes on one port, some must be repeated.
