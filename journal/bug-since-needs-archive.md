# A replay with a recent `since` needed the archive

**Found by** an independent model tester, on real processes.

**Symptom.** With over half of a mirror deleted and the archive unreachable or replaced, a replay of the last second got 503 at headquarters.

**Cause.** The search for the time started with position 1 and the middle of the log.

**Fix.** It first tests the first local event, and starts there if that is earlier.

**Test.** `TestReplaySinceALocalEventNeedsNoArchivedPrefix` fails without the fix.

**Cost.** One more read of a local block's headers. A node that lacks later segments of a placed mirror too can still need the archive.
