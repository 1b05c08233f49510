# One message above 4 MiB stopped a bridge for good

**Found by** an independent model tester (connectors).

**Symptom.** The bridge resent it first after each reconnect, and dropped later readings.

**Cause.** The node closed the connection, and MQTT 3.1.1 cannot announce a limit.

**Fix.** The payload is read and stored as dead letters, 512 KiB at a time, and acknowledged after the last.

**Test.** `TestMessageAboveThePacketLimitBecomesDeadLetters`.

**Cost.** Up to 256 MiB of dead letters per message.
