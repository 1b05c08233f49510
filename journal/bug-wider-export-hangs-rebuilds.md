# A wider export left a site's rebuilds pending

**Found by** an independent model tester (builds).

**Symptom.** After `hq/build/partition/` was exported, no consumer of an earlier model was rebuilt.

**Cause.** The redacted name in an earlier record then read as an empty stream, so the rebuild waited for the mirror to deliver it.

**Fix.** Another realm's redacted name without a stream stays hidden.

**Test.** `TestRedactedInputStaysHiddenOnceItsNameIsWithinTheExports`.

**Cost.** None.
