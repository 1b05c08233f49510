# kafka-go stops at a cut-off site although it was current

**Found by** an independent model tester (review of the client fixes).

**Symptom.** After retention, a cut and a restart, each fetch of a filtered topic got `POLICY_VIOLATION`.

**Cause.** Without markers the client's offset stays after its last record, and only its connection knows that no record follows in the deleted range.

**Fix.** None yet. It needs a durable record of each topic's last deleted record. Skipping the range without one would lose the records of a consumer that was behind.

| Considered | Why it falls short |
| --- | --- |
| The last position of each stream, which a checkpoint has | Reads already use it, so a prefix of at most 2,048 streams is unaffected. It says nothing about types |
| The last position of each type in the checkpoint | A new format, and still wrong for a prefix with a type that other streams have |
| Share the examined ranges between a node's connections | Lost at a restart, which is the trigger |
| Store them with a group's offsets | Such a client commits only after a record, and fetches from any node without naming its group |

**Test.** `TestKnownIssueClientWithoutMarkersResumesInADeletedRange`.

**Cost.** None.
