# Continuous late events canceled every run of a consumer

Found by an independent model tester. A consumer that took longer than ten rebuild delays never finished while its input's sensor reported.

**Cause.** A rebuild waited for the stale partition's own run, but not for its consumers.

**Fix.** It also waits for the runs of direct and indirect consumers that a taint has canceled before, and 2 s beyond for the next consumer to start.

**A consumer that never started.** Another independent model tester found that a consumer of 12 inputs got no run at all, because the first input was tainted again before the last was built.
An ancestor that was built since the consumer's want now waits while a live run works toward another input, for the eight oldest such consumers. Reserving for every waiting consumer
was rejected: one that lacks a worker or a cut-off realm's input would keep the partition stale for good. A client's want still starts the rebuild at once.
Tests: `TestConsumerOfManyInputsFinishesUnderContinuousArrivals` and `TestConsumerThatCannotProgressDelaysNoRebuildOfItsOtherInput`.

**Not fixed.** The owner does not know the runs of another realm, so a consumer there is still canceled by each rebuild.

**Test.** `TestConsumersFinishUnderContinuousArrivals`. **Cost.** A stale partition, and a want for it, can wait for the length of such a run.
Two designs for that were examined and not built. Delaying the import of the invalidation would also delay the origin's real taints and its answers.
Letting the run publish needs an exception in the lineage check, which keeps tainted inputs out of use.
