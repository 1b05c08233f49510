# A returning node waited forever for a snapshot of the earlier role

**Found by** an independent model tester of promotion and one of recorded histories.

**Symptom.** It stayed `recovering` if it returned within a minute after a promotion.

**Cause.** The leader offered its last checkpoint, whose logs every peer had set aside, and only a higher floor replaced a stalled task.

**Fix.** A role change starts a checkpoint. A snapshot of a later role replaces any stalled task, including the fetch that completes a role change.

**Tests.** `TestRoleChangeReplacesTheSnapshotsOfTheEarlierRole` and `TestNodeLeavesAnIncompleteRoleChangeForASnapshotOfALaterRole`.

**Cost.** One checkpoint per role change.
