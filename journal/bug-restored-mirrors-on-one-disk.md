# A restored realm served while its mirrors were on one disk

**Found by** an independent model tester.

**Symptom.** Headquarters was restored from a file with a 20 MB fork archive, and acknowledged an append while its other nodes
were still copying. The node that had received the file then lost its disk. The archive stayed unreadable, its origin's mirror stopped,
and a second restore would have dropped the new appends.

**Cause.** The restore's manifest has watermarks, which promise a majority of copies. Installing it fetched only the own log and the merge log.

**Fix.** Until the realm has had a leader, a node fetches and syncs every mirror and archive before the own log. A node does not vote
during an install, so the first election proves a majority of copies. The order makes that hold across a restart. A node that
learns of a leader stops and copies like any lagging node; otherwise it could wait for events that its peers have since relocated.

**Tests.** `TestRestoredRealmAcknowledgesOnlyOnceAMajorityHoldsItsMirrors` found one holder of five without the fix. The simulation checks the holders after every restore.

**Cost.** A restored realm accepts appends only once a majority has copied the mirrors. A restore from the archive copies only the events after the last segments.
