# A node that had missed a role change discarded its intact logs

**Found by** an independent model tester (core).

**Symptom.** A follower that was paused during a planned switch quarantined its logs as diverged. With one more node down, headquarters accepted no append.

**Cause.** Every role has its own merge log from position 1, and a probe did not say to which role a mark belongs.

**Fix.** From format version 4 on, the answer has the count of role changes. Only the logs of equal counts are compared.

**Test.** `TestNodeThatHasMissedARoleChangeComparesNoLogs`.
