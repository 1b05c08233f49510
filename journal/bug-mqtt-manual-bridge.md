# The manual's bridge dropped readings

**Found by** an independent model tester (connectors and specifications).

**Symptom.** It kept 1,000 of 1,500 readings in an outage. With a cut-off first node it lost 342 to 990 of 5,000.

**Cause.** The example relied on Mosquitto's defaults: a queue of 1,000 in memory, and a return to the first address.

**Fix.** The example sets the queue, persistence and `round_robin`.

A run with 260,000 queued readings then lacked 20. Mosquitto 2.0.20's log showed that it had never sent them, and they came after the next reconnect. The release shows the same.
`notifications false` and `max_inflight_messages 1` did not help. With `max_inflight_messages 0`, all 260,000 were stored in order, with and without a restart of Mosquitto, which used 95 MiB.

**Test.** `TestManualBridgeLosesNothingInAnOutage` runs the block of docs/mqtt.md. It fails without the queue, but passes without `max_inflight_messages`: only the separate run showed that.

**Cost.** The gateway's memory and disk.
