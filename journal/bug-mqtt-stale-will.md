# A connected device was last recorded as offline

**Found by** an independent model tester (connectors).

**Symptom.** A device with a clean session moved to another node: online, online, offline.

**Cause.** A clean session had no record, so nothing told the first node of the second connection.

**Fix.** Every CONNECT with a client ID appends a record. Each node also follows the records, and closes the connections that they replace.

**Test.** `TestReplacedConnectionStoresNothing`.

**Cost.** A commit per CONNECT, and a stream per client ID.
