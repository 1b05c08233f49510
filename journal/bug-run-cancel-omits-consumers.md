# The console's confirmation of a run's cancel omitted its consumers

**Found by** an independent model tester (builds).

**Symptom.** It said "This cancels 1 want", and five wants for consumers failed.

**Cause.** It listed only the wants of the run's own partition.

**Fix.** If one of those is for an input, it says that the waiting consumers fail. It does not list them: only the scheduler's memory has those edges.

**Test.** `TestConfirmationsNameTheRunsAndWantsThatTheyEnd`.
