# A topic with U+FFFF stopped Mosquitto subscribers

**Found by** an independent model tester (connectors).

**Symptom.** Mosquitto closed the connection at that message, which was resent first each time.

**Cause.** The server sent strings that MQTT lets a receiver refuse.

**Fix.** Such an event is skipped with a record, unless the filter has such a character too. Such a property is omitted.

**Test.** `TestTopicWithANoncharacterIsSkippedWithARecord`.

**Cost.** None.
