# Concurrent clients warned that they had not saved a revocation

**Found by** `TestEnrolledFleetSurvivesRandomOperations`.

**Symptom.** Two clients of one user learned a revocation at once, and one failed to rename its file.

**Cause.** Both wrote the same temporary file.

**Fix.** Each write to the state directory has its own.

**Test.** `TestConcurrentWritersOfAStateFileAllSucceedAndLeaveOneContent`.
