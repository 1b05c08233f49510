# A node below its disk reserve refused MQTT subscribers

**Found by** an independent model tester (review of the client fixes).

**Symptom.** `mosquitto_sub -i ID` was refused while the realm committed.

**Cause.** Every CONNECT with a client ID needed a record.

**Fix.** After `disk_full`, a clean session without a will opens without a record, if it has nothing to discard and no connection at another node to fence. It never appends.

**Test.** `TestFullNodeAcceptsSubscribersThatAppendNothing`.

**Cost.** A client ID that last connected at another node is still refused, because that connection could not be fenced.
