# One full node stopped a KurrentDB client

**Found by.** An independent model tester.

**Symptom.** The leader fell below its disk reserve and handed its role over. The official client stayed with it, and every append failed
for 45 s.

**Cause.** `disk_full` became `ResourceExhausted`, and the official clients select another node only after `Unavailable`.

**Fix.** A node that does not lead answers `Unavailable`, in `Append` and in `BatchAppend`.

**Test.** `TestFullFollowerMakesClientsSelectAnotherNode`.

**Cost.** While a whole realm is full, a client that prefers followers reconnects after each append.
