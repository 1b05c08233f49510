# Continuous late events canceled every run of a consumer

Found by an independent model tester. A consumer that took longer than ten rebuild delays never finished while its input's sensor reported.

**Cause.** A rebuild waited for the stale partition's own run, but not for its consumers.

**Fix.** It also waits for the runs of direct and indirect consumers that a taint has canceled before, and 2 s beyond for the next consumer to start.

**A consumer that never started.** Another independent model tester found that a consumer of 12 inputs got no run at all, because the first input was tainted again before the last was built.
An ancestor that was built since the consumer's want now waits while a live run works toward another input, for the eight oldest such consumers. Reserving for every waiting consumer
was rejected: one that lacks a worker or a cut-off realm's input would keep the partition stale for good. A client's want still starts the rebuild at once.
Tests: `TestConsumerOfManyInputsFinishesUnderContinuousArrivals` and `TestConsumerThatCannotProgressDelaysNoRebuildOfItsOtherInput`.

**Test.** `TestConsumersFinishUnderContinuousArrivals`. **Cost.** A stale partition, and a want for it, can wait for the length of such a run.

**A consumer in another realm** was still canceled by each rebuild, because the owner does not know its runs. Two designs for that were examined and not built. Delaying the import of the invalidation would also delay the origin's real taints and its answers.
Letting the run publish needs an exception in the lineage check, which keeps tainted inputs out of use.
Instead, the consumer's realm now reserves the inputs of a repeated run with a message every 10 s, which holds for 25 s. A want at the owner overrides it, so no realm waits for another's job.
Tests: `TestConsumerInAnotherRealmFinishesUnderContinuousArrivals` and `TestConsumerInAnotherRealmDelaysNoRebuildForAWantOrDuringACut`.
It costs one message per 10 s and owner during such a run. An earlier release skips the message. A new leader of the owner can cancel the run once more, and so can each such want.

**A consumer in a third realm.** An independent model tester showed that the reservation covered one hop: with site-01, headquarters and site-02 in a row, every run still ended `tainted`.
A realm now passes a reservation on to the owners of that instance's ancestors (`TestConsumerInAThirdRealmFinishesUnderContinuousArrivals`). A reservation then outlasts its run by up to 25 s per hop.
