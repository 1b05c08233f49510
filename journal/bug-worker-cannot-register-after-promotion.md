# A worker could not restart after an unplanned promotion

**Found by** an independent model tester of recorded histories.

**Symptom.** With TLS, each new process exited because a version had no history.

**Cause.** The authorization of its registration stepped back through the worker's stream by bare versions.

**Fix.** It states the current history, in which it has just read them.

**Tests.** `TestWorkerRegistersAgainAfterAnUnplannedPromotion`.

**Cost.** None.
