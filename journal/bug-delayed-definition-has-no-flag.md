# A want that ran a superseded definition had no flag

**Found by** an independent model tester (builds).

**Symptom.** A job gained a large input, so the site kept its previous definition. Its wants had no flag, and it showed `built` where headquarters showed `stale`.

**Cause.** The evaluator compared a trace only with the imported definition.

**Fix.** It also compares it with the mirrored one. The scheduler takes that from its import, so it makes no further read. This also covers a definition that waits for its code.

**Test.** `TestWantIsStaleWhileTheDefinitionOfItsJobIsDelayed`.

**Cost.** A query at a site reads the publisher's catalog, and its jobs if that is later than the last import.
