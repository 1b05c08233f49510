# One `cert delegate` with a fast clock ended all renewals

**Found by** an independent model tester (operator).

**Symptom.** Later delegations counted as earlier ones.

**Cause.** Nothing checked the time from the administrator's machine.

**Fix.** A node refuses a time far from the realm clock, and renews its own or, after half of the validity, any member's certificates.

**Test.** `TestDelegationFromAWrongClockIsRefused`.

**Cost.** The command needs a correct clock.
