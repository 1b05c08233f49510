# A node without peers answered `/readyz` with 200

**Found by** an independent model tester (fleet).

**Symptom.** A load balancer kept it, although it refused appends.

**Cause.** Readiness meant only that it had caught up once.

**Fix.** It also needs a leader.

**Test.** `TestNodeWithoutALeaderIsNotReady`.

**Cost.** Every node fails the check during an election.
