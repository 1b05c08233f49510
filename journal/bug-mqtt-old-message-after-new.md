# A paused node stored a device's old message last

**Found by** an independent model tester (connectors).

**Symptom.** A device resent at another node and continued. The paused node resumed, and the stream was 1, 2, 3, 4, 2.

**Cause.** Only QoS 2 messages and wills expected the version of the session's stream.

**Fix.** `session.appendFenced` is the only append of a connection, and always expects that version.

**Test.** `TestReplacedConnectionStoresNothing`.

**Cost.** One condition per append; [mqtt-sessions](mqtt-sessions.md) has the measurement.
