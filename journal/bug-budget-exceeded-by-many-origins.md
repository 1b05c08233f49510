# Many origins kept a node far above its budget

**Found by** an independent model tester (scale).

**Symptom.** With 400 sites and a budget of 32 MiB, a node used 114 MiB with every event archived. With larger budgets it kept 16 to 48 MiB per origin.

**Cause.** Space is freed by whole segments, whose size ignored the count of logs.

**Fix.** A segment of a node or of the archive has at most a quarter of the budget per mirror, and at least 64 KiB. The limit follows the count of mirrors while the node runs.

**Test.** `TestSegmentsShrinkSoThatManyMirrorsFitTheBudget`.

**Still open** (`TestKnownIssueOpenBlocksOfMirrorsExceedASmallBudget`). The tester's case now uses 59 MiB, of which about 50 are the uncompressed open blocks of the 400 mirrors.
Compressing them would change the file on which acknowledged events depend, for budgets below 1 MiB per origin. That was not built.

**Cost.** Below 64 MiB of budget per mirror, the archive gets more and smaller objects. Existing files keep their size until they are deleted.
