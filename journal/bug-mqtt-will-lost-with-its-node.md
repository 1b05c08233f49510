# A will was lost with its node

**Found by** an independent model tester (specifications).

**Symptom.** After a node was killed, the wills of its devices were never stored.

**Cause.** A will existed only in the memory of its connection.

**Fix.** From format version 4 on, the session's record has the will and its node. A restarted node, or the leader once a member has been unreachable for 10 s, stores it with an append that replaces the connection. Because a record can now cause an event in any stream, a grant such as `REALM/mqtt/` no longer writes records.

**Test.** `TestWillsOutlastTheirNode`, `TestOnlyAnExplicitOrRealmWideGrantWritesAnMQTTSession`.

**Cost.** Each record repeats the will, and a DISCONNECT with a will takes a commit. A start, an election and a change of the reachable members read the last record of every session.
