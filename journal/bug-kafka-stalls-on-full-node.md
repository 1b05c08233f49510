# A node with a full disk stopped its Kafka partitions

**Found by** an independent model tester (connectors).

**Symptom.** kcat got no further event of the mirrors that this node led, while HTTP returned them there.

**Cause.** Fetches read stale, and a stale read uses only the node's own mirrors.

**Fix.** A stale read that finds none of the committed events is repeated with a barrier, which asks the other nodes.

**Test.** `TestNodeThatHasStoppedCopyingServesCommittedEvents`.

**Cost.** A round trip whenever a consumer is ahead of its node's copy.
