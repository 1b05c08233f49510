# A short outage restarted the workers of a site that had removed a member

**Found by** an independent model tester (enrollment).

**Symptom.** After 14 s without a majority, a worker restarted itself and ended its job.

**Cause.** Any address that headquarters listed and the worker lacked counted as a move. Headquarters keeps removed members.

**Fix.** The worker restarts only if such an address serves the realm, and none of its own does.

**Test.** `TestIsolatedWorkerDoesNotRestartForAnAddressThatDoesNotServe`.

**Cost.** An isolated worker follows a move only once the realm has a leader again.
