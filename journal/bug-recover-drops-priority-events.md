# `recover` dropped priority events that its survivor had served

**Found by** an independent model tester (core).

**Symptom.** A priority stream of a cut-off site went from version 5 to 0 in a linearizable read.

**Cause.** Staging removed all priority marks, because no backup has their batches. A survivor does have them.

**Fix.** A recovery keeps the marks of its survivor. If no node has a batch, the stream is `unavailable` until the site sends it again, as after any loss of the batches.

**Test.** `TestRecoveryKeepsThePriorityMarksOfItsSurvivor`.
