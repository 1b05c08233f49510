# A partition stayed built after a promotion had lost its output

**Found by** an independent model tester of promotion, and listed as a known issue since.

**Symptom.** Its reads and its consumers at sites failed until a want of headquarters named it.

**Cause.** Only a want checked an output of an earlier history.

**Fix.** After a promotion the scheduler makes that check for every partition, a page at each poll, so no build waits for it. An event ends the pass, so that later leaders skip it.

**Restores.** A restore keeps no chunks. The same pass would rebuild every large output ever built, and taint all their consumers, whose sources retention may have deleted. It is left to wants, and [queries show the loss](bug-restore-keeps-lost-output-built.md).

**Test.** `TestOutputThatAPromotionHasLostIsRebuiltWithoutAWant`.

**Cost.** One evaluation of each partition per promotion.
