# Two data centres served headquarters for good

**Found by** an independent model tester of promotion and one of the operator's tools.

**Symptom.** After `recover` or `restore` at the old data centre, or a promotion of a standby that had missed a recovery, both acknowledged the same version. A forced promotion and a second `init` did the same.

**Cause.** Only an ancestor in the successor's lineage was fenced.

**Fix.** Histories have a [rank](headquarters-rank.md). `restore` also asks the other data centre first, as `init` does.

**Tests.** `TestRankOrdersEveryPairOfHistories`, `TestSecondHeadquartersIsFencedByTheFirst`, `TestRecoveredHeadquartersIsFencedByAStandbyThatHasMissedTheRecovery` and `TestReplacementOfALostHeadquartersBecomesTheStandby`.

**Cost.** About 150 bytes in a link's greeting. A restore waits for the handshake timeout if the other data centre drops packets. A recovered realm can still acknowledge appends for the second until its first probe; it reports them.
