# The export planner read a map that its background step was writing

**Found by** the race detector in CI, before any release had it.

**Symptom.** Two upgrade tests reported a data race. It could have ended the leader with a fatal map error.

**Cause.** A selection for a changed scope is added while a step may run, and it searched the needs that this step owns.

**Fix.** Only a selection with grants, which come from an ended step, searches them.

**Test.** `TestBuildsThroughHiddenLineageContinueBetweenVersions`, with the race detector.
