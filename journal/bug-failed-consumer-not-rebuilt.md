# A consumer that failed on a wrong input was not rebuilt with that input

Found by an independent model tester. A wrong late reading made the rebuild of a forecast fail. Neither the correction nor a taint of its input rebuilt the forecast or its consumers.

**Cause.** Only a success was recorded as a consumer, so the taint of the input's second instance found none.

**Fix.** The last attempt of a job that has failed by itself is recorded too. A taint that rebuilds continues from there to the consumers of the last successful run.
A failure to launch is left out: it can taint a lost input, so two such consumers would repeat each other without end.

**Rejected without being built.** Visiting the consumers of all earlier instances grows with each rebuild, and misses a consumer that was never built.

**Tests.** `TestConsumerThatFailedOnAnInputIsRebuiltWithThatInput` fails without the fix. `TestTaintWithoutRebuildLeavesAFailedConsumer`.

**Cost.** A consumer that always fails uses its attempts again at each rebuild of an input. Retention keeps that input's output, as for a built consumer. It needs the new worker.
