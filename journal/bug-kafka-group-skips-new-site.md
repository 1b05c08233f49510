# A Kafka group skipped the first events of a new site

**Found by** an independent model tester (the manual's limits).

**Symptom.** With the usual `auto.offset.reset=latest`, a group started a new partition at its end.

**Cause.** OffsetFetch had no offset for that partition.

**Fix.** A group's event has the count of partitions with which it started each topic. A later partition without a commit has offset 0.

**Test.** `TestGroupReadsASiteThatIsAddedLaterFromItsStart`.

**Cost.** One append when a group starts a topic. A coordinator of the previous release drops the counts, which are then taken anew.
