# A leader without an MQTT listener stores no will of a failed node

**Found by** an independent model tester (review of the client fixes).

**Symptom.** No will was stored 45 s after the node's failure.

**Cause.** Only `mqttapi.Serve` runs the collector.

**Fix.** None yet. Every node would have to run the collector.

**Test.** `TestKnownIssueWillOfAFailedNodeNeedsMQTTAtTheLeader`.

**Cost.** None.
