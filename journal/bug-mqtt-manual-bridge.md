# The manual's bridge dropped readings

**Found by** an independent model tester (connectors and specifications).

**Symptom.** It kept 1,000 of 1,500 readings in an outage. With a cut-off first node it lost 342 to 990 of 5,000.

**Cause.** The example relied on Mosquitto's defaults: a queue of 1,000 in memory, and a return to the first address.

**Fix.** The example sets the queue, persistence and `round_robin`.

**Test.** `TestManualBridgeLosesNothingInAnOutage` runs the block of docs/mqtt.md.

**Cost.** The gateway's memory and disk.
