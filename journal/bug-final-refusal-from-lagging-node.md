# A lagging node refused valid appends for good

**Found by** an independent model tester of histories.

**Symptom.** A node that had missed a promotion called the current history lost. A node with an empty disk told a forwarded `on_duplicate: "skip"` to upgrade the realm.

**Cause.** Both checks used the node's applied state, which can be old.

**Fix.** Such a refusal is final only after a read barrier, and is otherwise `unavailable`.

**Test.** `TestOnlyACurrentNodeRefusesAnUnknownHistoryAsLost`, `TestNodeWithoutStateDoesNotReportAnOldFormatVersion`.

**Cost.** One read barrier per refused append.
