# Cascade taints were hidden from users with prefixed grants

**Found by.** An independent model tester.

**Symptom.** A user with `read:hq/` and `read:site-01/` got an empty list and 403 for a `@cascade` taint.

**Cause.** The required grant was derived from the partition, which a cascade does not have.

**Fix.** It is then derived from the taint's own realm.

**Test.** `TestCascadeTaintIsVisibleToAReaderOfItsRealm`.

**Cost.** None.
