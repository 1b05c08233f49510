# A leader without an MQTT listener stored no will of a failed node

**Found by** an independent model tester (review of the client fixes).

**Symptom.** No will was stored 45 s after the node's failure.

**Cause.** Only `mqttapi.Serve` ran the collector.

**Fix.** Every node runs the collector.

**Test.** `TestLeaderWithoutAnMQTTListenerStoresTheWillOfAFailedNode`.

**Cost.** Each node reads its own status once a second, and lists the session streams after a start or a change of the reachable members.
