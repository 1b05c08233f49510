# Headquarters stayed fenced after the loss of its standby in a planned switch

**Found by** an independent model review of the manual, which listed it as a limit.

**Symptom.** Headquarters refused every append until a backup and a restore.

**Cause.** Nothing removed the fence. Headquarters cannot know whether the standby has committed its promotion.

**Fix.** `promote --cancel` at headquarters cancels a switch whose promotion it has not seen. A timeout would create two headquarters without an operator.

**The first fix was wrong.** It reused `--force`, whose meaning then depended on the node's role. An independent model tester confirmed a cancel after the demotion, which forced a promotion and lost about 100 appends.

**Tests.** `TestCancelEndsOnlyAnIncompleteSwitch` and `TestStandbyRefusesACancel`.

**Cost.** One command of format version 4.
