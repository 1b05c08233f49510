# `discarded append --any-version` rewound MQTT sessions

**Found by** an independent model tester (clients).

**Symptom.** A device lost a later subscription, and got an acknowledged command again.

**Cause.** The flag also applied to session records, so an old one became the last.

**Fix.** A session record keeps its expected version. With the flag, the messages of its append are stored without it.

**Test.** `TestDiscardedMQTTMessagesAreAppendedWithoutTheirSessionRecords`.

**Cost.** Outdated records are reported as refused, like the saves of consumers.
