# Headquarters stayed fenced after the loss of its standby in a planned switch

**Found by** an independent model review of the manual, which listed it as a limit.

**Symptom.** Headquarters refused every append until a backup and a restore.

**Cause.** Nothing removed the fence. Headquarters cannot know whether the standby has committed its promotion.

**Fix.** `promote --force` at headquarters cancels a switch whose promotion it has not seen. If the standby was promoted after all, that fences it again, as after a partition. A timeout would create two headquarters without an operator.

**Test.** `TestForcedPromotionAtThePrimaryCancelsOnlyAnIncompleteSwitch`.

**Cost.** One command of format version 4.
