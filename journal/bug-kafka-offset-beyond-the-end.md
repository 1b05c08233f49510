# A fetch beyond the end silently skipped events

**Found by** an independent model tester (specifications).

**Symptom.** At offset 91 with the end at 89, kcat skipped two new events. At 100,000 it waited without an error.

**Cause.** Only negative and lost offsets were refused.

**Fix.** After a read barrier, such an offset gets `POLICY_VIOLATION`. A mirror in a restored realm is exempt, because it can be shorter than it was.

**Test.** `TestOffsetBeyondTheEndIsRefused`.

**Cost.** None.
