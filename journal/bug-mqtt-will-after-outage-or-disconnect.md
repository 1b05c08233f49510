# A device without a client ID got a stale will after it had returned

**Found by** an independent model tester (clients).

**Symptom.** Its stream ended with `offline` after an outage of the majority, or if its new connection had already sent a DISCONNECT.

**Cause.** The wills that a running node had failed to commit bypassed the search for returned devices. That search looked at each session's last record, which loses its will at a DISCONNECT.

**Fix.** The scan decides about every orphaned will of a clean session, and examines each recent session's first record.
Another tester then failed two nodes in succession. So an orphaned connection also counts as a return, but only from another run of a node.

**Test.** `TestReturnedDeviceHasNoWillStoredAfterAnOutageOrADisconnect`, `TestDeviceThatReturnsAfterTwoFailuresHasNoWillStored`.

**Cost.** A read per recent clean session in a scan that finds such a will. A node that can commit when a connection ends still stores its will at once, as any broker does for another client ID.
