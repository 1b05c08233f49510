# A resent retained message becomes the latest event

**Found by** an independent model tester (user reports and specifications).

**Symptom.** A device published `ON` with the retain flag and `OFF` without. After a reconnect of its Mosquitto bridge, the stream ended with `ON`.

**Cause.** The bridge sends its retained messages after each CONNACK.

**Fix.** None. The packets of Mosquitto 2.0.20 were recorded after a reconnect, once with only the resend and once with a real `ON` during the outage.

| Bridge | Only the resend | A real change |
| --- | --- | --- |
| MQTT 3.1.1, or 5 | `ON` with the flag | That packet twice |
| `bridge_outgoing_retain false`, or `Retain Available = 0` in the CONNACK | `ON` without the flag | That packet twice |

So no setting stops the resend, and the first packet is equal in both cases when the node must acknowledge it.
Dropping it would lose a real `ON` that another retained value follows, because the resend then has that value.

**Test.** `TestKnownIssueResentRetainedMessageBecomesTheLatestEvent`.

**Cost.** None.
