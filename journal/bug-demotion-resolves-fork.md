# A demoted headquarters resolved the fork of a site

**Found by** an independent model tester of promotion.

**Symptom.** Its mirror shrank, and a switch back failed.

**Cause.** A standby follows every fork that it has, and the fork outlasted the demotion.

**Fix.** The demotion clears it. The new headquarters finds it again.

**Tests.** `TestDemotionLeavesTheForkOfASiteToTheNewPrimary`.

**Cost.** Format version 4.
