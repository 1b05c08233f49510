# A restart marked a connected device without a client ID as offline

**Found by** an independent model tester (review of the client fixes).

**Symptom.** It reconnected at once and published `online`. Its old will followed 10 s later.

**Cause.** Its new connection has another session, so nothing replaced the old record.

**Fix.** The scan discards one orphaned will for each connection of the last 30 s with a new client ID, the same user and the same will. Discarding every will whose stream has later events would lose those of a shared topic.

**Test.** `TestDeviceThatReturnsWithAnotherClientIDHasNoWillStored`.

**Cost.** Another device with the same user and an identical will can be taken for the returned one. The scan holds all orphaned wills in memory.
