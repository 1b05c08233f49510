# A replay with a recent `since` needed the archive

**Found by** an independent model tester, on real processes.

**Symptom.** With over half of a mirror deleted and the archive unreachable or replaced, a replay of the last second got 503 at headquarters.

**Cause.** The search for the time started with position 1 and the middle of the log.

**Fix.** It first tests the first local event, and starts there if that is earlier.
A second tester showed that a node outside the copysets has no such event, so it also tests the first one after the released prefix.

**Test.** `TestReplaySinceALocalEventNeedsNoArchivedPrefix` and `TestReplaySinceNeedsNoArchiveOnANodeWithoutLocalEvents` fail without the fix.

**Cost.** Up to two more reads of a block's headers.
