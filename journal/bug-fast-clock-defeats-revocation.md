# A fast clock let invited machines escape a revocation

**Found by** an independent model tester (operator).

**Symptom.** `cert revoke` succeeded, and the site kept shipping.

**Cause.** The issue time came from one node's system clock, and the revocation's from the realm clock.

**Fix.** Invitations use the realm clock and follow earlier revocations. A revocation covers the latest recorded issue time, so also those of existing machines.

**Test.** `TestRevocationsAndInvitationsKeepTheirOrderWithAFastClock`.

**Cost.** None.
