# An abandoned first join held partitions

**Found by** an independent model tester (specifications).

**Symptom.** By reading: a client that gave up its first JoinGroup joined again as another member, and the first kept its partitions for a session timeout.

**Cause.** The member existed before its client knew the ID.

**Fix.** The coordinator removes such a member if its connection is closed when the join completes.

**Test.** `TestAbandonedFirstJoinLeavesNoMember`.

**Cost.** A second rebalance. A connection that fails silently still takes the session timeout.
