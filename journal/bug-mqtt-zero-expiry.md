# A message with an expiry interval of 0 reached nobody

**Found by** an independent model tester (review of the client fixes).

**Symptom.** A connected, idle subscriber did not get it. Mosquitto delivers it.

**Cause.** 0 s remaining meant expired.

**Fix.** An interval of 0 lasts for 1 s. Delivering to every idle subscriber instead would pass a mirrored command that has waited for a whole cut.

**Test.** `TestMessageExpiryCountsFromTheCommit`. `TestSubscriberGetsThePropertiesOfUnexpiredMessages` asserted the bug, and now expires its message while the subscriber is offline.

**Cost.** None.
