# After a restore of headquarters, two of five invited nodes acknowledged appends

**Found by** an independent model tester (operator).

**Symptom.** Headquarters was restored while a new site had one node. The second accepted appends that the first refused.

**Cause.** A node got the count of invited nodes only from headquarters, whose record was lost.

**Fix.** Before its first start, a node takes the count from the status of the member through which it joins.
Restoring the record from the first node's report was rejected: another node can enroll before that report.

**Test.** `TestLaterNodeAwaitsTheInvitedNodesAlthoughHeadquartersHasLostTheirCount`.
