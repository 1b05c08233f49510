# Workers exited while a node reported its earlier role

**Found by** the fault suite, and by an independent model tester of recorded histories.

**Symptom.** A worker that started during a role change, or beside a node with a damaged role file, exited with "endpoints must belong to one realm".

**Cause.** It restarted only if it had already run, and its realm had changed.

**Fix.** After that error it waits up to 30 s for its endpoints to agree.

**Test.** `TestWorkerOutlastsANodeThatReportsAnotherRealm`.

**Cost.** A worker with the endpoints of two realms exits 30 s later, after a warning.
