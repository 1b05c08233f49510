# A cycle with an optional input left partitions tainted

**Found by** a model, in the known limits of the manual.

**Symptom.** After a taint, the rebuild in one realm failed with `dependency cycle`, and nothing repeated it.

**Cause.** That realm cannot see that the other's part is optional, and the failure awaited only a job change.

**Fix.** The failure also awaits the input that closes the cycle, which the other realm builds after `optional_after`.

**Test.** `TestTaintRebuildsAnOptionalInputOnACycleAcrossRealms`, which was a known issue.

**Cost.** A client's want in that interval still fails, and is repeated.
