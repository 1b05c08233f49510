# A refused MQTT 5 message left no trace

**Found by** an independent model tester (specifications).

**Symptom.** At QoS 2, paho ignores the refusal, sends PUBREL, and got Success. A Mosquitto bridge drops a refused message.

**Cause.** Every PUBREL was answered with Success, and a refusal had no dead letter.

**Fix.** An unknown packet ID gets 0x92, and a refused message is a dead letter too.

**Test.** `TestRefusedQoS2MessageNeverEndsInSuccess`, `TestVersion5RefusesWithAReason`.

**Cost.** A refusal takes a commit.
