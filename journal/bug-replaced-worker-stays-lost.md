# A replaced worker kept its site degraded

**Found by** an independent model tester (fleet).

**Symptom.** `worker_lost` never ended.

**Cause.** Only a worker could record its own stop.

**Fix.** The leader records it for a lost worker whose name is revoked.

**Test.** `TestSiteMovesToOtherAddressesAndReplacesItsFirstNodeAndAWorker`.

**Cost.** A leader with revocations lists its lost workers every 5 s.
