# A stale read at a node that had missed a promotion reported a loss

**Found by** an independent model tester (core).

**Symptom.** A current token or version got the final `failed_precondition`, with a loss from position 1.

**Cause.** Only a mirror was assumed to gain histories while its Raft group runs. A promotion adds one to the own log.

**Fix.** In a realm with a standby, a stale read with an unknown history or cursor is `unavailable`.
The tester also saw that answer once in a linearizable read, at a data centre that had just been demoted. So any read is `unavailable` for the history of a known promotion that the mirror lacks.

**The first fix was incomplete.** A tester showed that a stale reader of a lost event then retried without end, also at the leader. The node now repeats such a read as a linearizable one, for at most 1 s, and returns its refusal.

**Tests.** `TestStaleReadOfACurrentNodeWithAStandbyReportsALostCursor`, `TestStaleReadOfANodeThatMayHaveMissedAPromotionReportsNoLoss`, `TestDemotedRealmReportsNoLossInTheHistoryOfItsSuccessor`.
