# An acknowledged Kafka commit was not stored

**Found by** an independent model tester (user reports).

**Symptom.** A group committed 903, and OffsetFetch returned 2. Its lag was never 0.

**Cause.** Each stored commit moved the end of partition 0. To keep an idle group from committing forever, a commit that passed only omitted events was dropped.

**Fix.** The end of partition 0 omits the saves of consumers that follow its last other event. So every changed offset is stored.

**Test.** `TestGroups`: "an acknowledged commit is stored, and leaves no lag".

**Cost.** A backward read of the own log per change of its end, shared by all connections. A group on a filtered topic appends at each commit interval while the realm has other events.
