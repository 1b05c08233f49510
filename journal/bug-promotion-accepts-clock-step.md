# A promotion accepted a clock step that the standby had rejected

**Found by** an independent model tester of the core.

**Symptom.** After a planned switch, commit times were 50 minutes ahead for good, ticks fired early and a want expired.

**Cause.** A role change builds a new `Core`, whose clock started as after a power cut. The injected clock fault also ended there, so no test could see it.

**Fix.** The process passes the realm clock, and its injected faults, to the next role.

**Test.** `TestPromotionKeepsRejectingAStepOfTheSystemClocks`.

**Cost.** The delay of a pending step starts again.
