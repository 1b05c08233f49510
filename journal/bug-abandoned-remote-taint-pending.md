# An abandoned taint for another realm stayed pending

Found by a model while reading the code for another fix. After an admin had sealed the stream of a taint for a realm that never returns, `taint wait` still never ended.

**Cause.** The state came only from the owner's stream. **Fix.** Unless the owner has ended it, a seal of the requester's stream makes it `failed`.

**Test.** `TestAbandonedTaintForACutOffRealmIsFailed`.

**Cost.** If the owner returns after all, it applies the taint, which then shows as `applied`. A wait that began before the seal must be repeated.
