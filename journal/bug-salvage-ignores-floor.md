# A salvage kept a refused append and lost an acknowledged one

**Found by** an independent model tester of the core, as a lead from reading. A package test confirmed it; it was not shown on processes.

**Symptom.** A survivor's WAL had a deletion, an append that the realm refused as expired, and an acknowledged append with the same expected version. The salvage had the refused one instead.

**Cause.** `evaluateAppends` skipped every command but appends, so it judged IDs by the earlier checkpoint.

**Fix.** It applies floor commands too. The pages of the new checkpoint may themselves be only in the WAL, so the checkpoint reads them from the evaluated events.

**Test.** `TestUncommittedEventsOmitAnAppendThatAnUnappliedFloorRefuses`, for every count of applied entries. It failed before.

**Cost.** None. **Limit.** A fork resolution in the same unapplied entries is not evaluated, although it can void a floor command.
