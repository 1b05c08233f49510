# `recover` dropped priority events that its survivor had served

**Found by** an independent model tester (core).

**Symptom.** A priority stream of a cut-off site went from version 5 to 0 in a linearizable read.

**Cause.** Staging removed all priority marks, because no backup has their batches. A survivor does have them.

**Fix.** A recovery keeps the marks whose batches a survivor has.

**The first fix was wrong.** It kept every mark. A tester showed that one without batches made all priority streams of a cut-off site `unavailable`.

**Test.** `TestRecoveryKeepsThePriorityMarksWhoseBatchesItsSurvivorHas`.
