# Nothing checked the WAL of a running node

**Found by** an independent model tester of the core.

**Symptom.** One old record was damaged on each node in turn, and `verify` passed. After an orderly restart the realm had no leader.

**Cause.** Only a start read the WAL.

**Fix.** `verify` and the scrub check its sectors. A damaged file takes no further record, and an entry and a checkpoint release it.

**Test.** `TestVerifyReplacesADamagedWALBeforeARestartNeedsIt`.

**Cost.** Each pass reads the WAL once. The repair needs a majority.
