# A late PUBACK acknowledged another message

**Found by** an independent model tester (connectors).

**Symptom.** A subscriber with manual acknowledgements lost 5 of 15 commands.

**Cause.** Packet IDs restarted at 1 on each connection.

**Fix.** The record has the unacknowledged messages with their IDs, which are resent with them and with DUP. It also reserves 1,024 IDs, after which the next connection continues.

**Test.** `TestPacketIDOfACrashedNodeAcknowledgesNoOtherMessage`.

**Cost.** A save per 512 deliveries. An ID returns after 64 connections.
