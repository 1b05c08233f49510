# The manual's bridge lost a reading in an interrupted catch-up

**Found by** an independent model tester (clients).

**Symptom.** One of 130,000 queued readings was never stored after a node was killed during the catch-up.

**Cause.** With the [earlier fix](bug-mqtt-manual-bridge.md), `max_inflight_messages 0`, every packet ID is in flight. The bridge's state notification at each connection reuses one,
and Mosquitto takes its PUBACK for that of the reading. Of 70,000 readings, number 4,466 was lost, whose ID equals that of message 70,001.

**Fix.** The example has `notifications false`. The node cannot help, because it has not received that reading when it acknowledges the notification.

**Test.** `TestManualBridgeLosesNothingWhenALongCatchUpIsInterrupted` runs the block of docs/mqtt.md.

**Cost.** The bridge reports no state in `REALM/mqtt/$SYS/`.
