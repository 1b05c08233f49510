# A node with a wrong clock dropped MQTT commands

**Found by** an independent model tester (review of the client fixes).

**Symptom.** A follower 10 minutes ahead delivered 0 of 5 commands with an expiry of 300 s.

**Cause.** Expiry subtracted a commit time from the node's system clock.

**Fix.** It uses the realm clock.

**Test.** `TestExpiryUsesTheRealmClock`.

**Cost.** Up to ten status reads per second while expiring messages are delivered. A mirrored message still compares the clocks of two realms.
