# A want failed by a failure of an input that had been built since

Found by an independent model tester. A report waited for a slow input. Its other input failed for another consumer, was built, and was tainted again. The report's want then failed at once with the old failure.

**Cause.** Only a new want for that input removes its entry in `State.InputFailures`; a success does not.

**Fix.** Before a failure ends a want, the scheduler searches the last 64 records of the failed partition, also in a mirror. If one since the failure is an instance, it requests the input again.
Removing the entry in the fold was rejected: retention replicates the folded state, and the fold does not see another realm's success.

**Test.** `TestWantDoesNotFailByAFailureOfAnInputThatHasBeenBuiltSince`.

**Cost.** A few reads per failed input and round. A failure in another realm that names no run, or a hidden partition, is not examined.
