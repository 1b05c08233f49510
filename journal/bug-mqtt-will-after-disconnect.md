# A will was stored after a DISCONNECT

**Found by** an independent model tester (review of the client fixes).

**Symptom.** The DISCONNECT fell into an outage of over 10 s.

**Cause.** The withdrawal gave up, and the collector took the record for an orphan.

**Fix.** The node remembers the connection, and its collector removes the will without storing it.

**Test.** `TestWillThatWasWithdrawnDuringAnOutageIsNotStored`.

**Cost.** None. The withdrawal is only in memory until the node can commit.
