# A worker's registration stopped builds or exhausted the nodes

Found by an independent model tester. `WorkerRegistered` with `slots: -100` stopped every new run of the realm.
400 registrations with 330,000 labels each took every node past 2 GiB. Both repeated after a restart.

**Cause.** The fold stored any registration. Negative or overflowing slots made the sum of the pool negative, and ready workers had no bound.

**Fix.** The fold skips a registration that `realmlog worker` would refuse, by the same function, and one with a nonce above 255 bytes.
A realm has at most 5,000 workers.

**Tests.** `TestDamagedEventStopsNeitherBuildsNorCheckpoints` and `TestRegistrationsHaveBoundedMemory`.

**Cost.** A worker may have 100 labels, where it had no limit. A registration beyond 5,000 workers is acknowledged, logged and skipped.
