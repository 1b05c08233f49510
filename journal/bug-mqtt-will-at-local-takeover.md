# A connection that was replaced at its own node stored its will

**Found by** an independent model tester (clients).

**Symptom.** A reconnect gave online, offline, online at the same node, and no will at another.

**Cause.** The previous connection finished before the record of the next one fenced it.

**Fix.** It leaves a recorded will to the collector, which stores it only if the next CONNECT fails.

**Test.** `TestConnectionThatIsReplacedAtItsOwnNodeStoresNoWill`.

**Cost.** None.
