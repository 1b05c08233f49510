# Tainting an optional input stopped a cut-off site

**Found by** the build simulation, once it had a final cut with a liveness check.

**Symptom.** In 4 of 4,000 seeds, the consumer was neither usable nor rebuilt for the whole cut, although it could omit the input.

**Cause.** It waited until the owner had applied the taint.

**Fix.** In a realm with optional inputs, a wanted consumer is tainted locally while the owner is unresponsive.

**Test.** `TestCutOffSiteRebuildsWithoutAnOptionalInputThatItHasTainted`.

**Cost.** Its consumers are tainted earlier, and so are rebuilt twice.
