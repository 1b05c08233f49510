# kafka-go stops at a cut-off site although it was current

**Found by** an independent model tester (review of the client fixes).

**Symptom.** After retention, a cut and a restart, each fetch of a filtered topic got `POLICY_VIOLATION`.

**Cause.** Without markers the client's offset stays after its last record, and only its connection knows that no record follows in the deleted range.

**Fix.** None yet. It needs a durable record of each topic's last deleted record. Skipping the range without one would lose the records of a consumer that was behind.

**Test.** `TestKnownIssueClientWithoutMarkersResumesInADeletedRange`.

**Cost.** None.
