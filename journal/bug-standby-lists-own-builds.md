# A standby answered further requests of a client of headquarters from its own streams

**Found by** an independent model tester (core).

**Symptom.** At the old address, the lists of partitions and groups were empty, and jobs, runs and explanations were `not_found`.

**Cause.** The refusals of a standby omitted those methods.

**Fix.** It refuses those lists without a realm, and never reports a job or run as not found.

**Test.** `TestOldHeadquartersRefusesTheClientsThatStayAtItsAddress`.
