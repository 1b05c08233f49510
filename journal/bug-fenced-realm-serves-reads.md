# A fenced headquarters answered linearizable reads

**Found by** an independent model tester of promotion.

**Symptom.** For up to 0.8 s after a planned switch, they lacked an append that the successor had acknowledged.

**Cause.** Only commands checked the fence.

**Fix.** `awaitLinearizableView` checks it after the read barrier. Backups, the directory and the handover of outputs opt out, because they need the final state.

**Tests.** `TestSiteFencesHeadquartersOnlyWithTheProofOfItsSuccessor`.

**Cost.** Linearizable reads pause with appends during a planned switch.
