# An expired second certificate stopped both data centres at a switch

**Found by** an independent model tester (fleet).

**Symptom.** The dry run passed, and every node then exited in its new role.

**Cause.** Nothing read that file before.

**Fix.** Each node checks it for its health, and the standby refuses a promotion that its nodes would not survive.

**Test.** `TestPlannedSwitchNeedsTheOtherCertificateAndKeepsInvitations`.

**Cost.** The old headquarters' certificates are reported, but do not stop a switch.
