# An idle worker of a site stayed `draining` at headquarters

**Found by** an independent model tester (console).

**Symptom.** It never became `drained`. A pending command did not say whether it was a drain or a resume.

**Cause.** Only local runs were counted.

**Fix.** The mirror's live runs are counted, and `pending_action` names the command.

**Test.** `TestWorkerOfAnotherRealmIsDrainedOnceItsRunsHaveEnded`.

**Cost.** One list of live runs per draining worker. Another realm's worker is `drained` as soon as its last run is canceled, while that job may still be exiting.
