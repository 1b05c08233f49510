# A canceled planned switch still took effect, and counted as lossless

**Found by** an independent model tester (core).

**Symptom.** The standby lost power just after it had committed a planned switch. After `promote --cancel`, headquarters acknowledged appends. The returning standby fenced it, and accepted the versions of those lost events for other ones.

**Cause.** The two data centres each decided the outcome: the standby by its role change, and headquarters by the cancel.

**Fix.** Headquarters alone decides. The standby commits its role change only after headquarters has committed a decision, which a cancel excludes, and the reverse. A cancel that starts a history of a higher rank was considered: it would only have moved the loss to the standby's appends.

**The first fix was incomplete.** A standby of the previous release asks for no decision, and a tester repeated the loss with one. So only a fence that says so can be canceled.

**Tests.** `TestFenceOfAStandbyThatAsksForNoDecisionCannotBeCanceled`, `TestCancelAndDecisionOfAPlannedSwitchExcludeEachOther`, `TestStandbyIsNotPromotedWithoutTheDecisionOfItsPrimary`.

**Cost.** One more round trip and commit while appends pause. A standby that is destroyed after the decision counts as a lost headquarters, which needs a backup and a restore.
