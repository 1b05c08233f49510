# A lost output above 16 MiB stayed built

Found by an independent model tester. After the loss of a worker's disk, the partition stayed `built` and every want for a consumer failed.

**Cause.** Such an output is one file. The consumer's worker reported its absence as its own `launch_failed`, and nothing invalidated the producer.

**Fix.** The worker names the absent or damaged inputs in the run's outcome. If the worker that wrote one lacks it, or is no longer ready,
the scheduler taints that instance, and the consumer's run uses no attempt. This happens at most three times for one want.

**Rejected without being built.** Rebuilding whenever any worker lacks the file: with directories that are not shared, each consumer would rebuild its inputs and all their other consumers.

**Not fixed.** The output still has one copy, the partition stays `built` until a run needs it, and a consumer in another realm causes no rebuild. `taint create` repairs those.

**An attempt for another realm.** A prototype let the consumer's realm taint a remote input that its worker lacks, at most three times per want. That passed `TestKnownIssueLargeOutputThatAnotherRealmMissesIsRebuilt`.
But realms usually share no directory. In virtual time, each want of such a consumer then rebuilt the input and its one local consumer three times and still failed: 32 runs at the owner after five wants, instead of 2.
It was discarded. A safe fix needs the worker that wrote the file to check it on request, which is a new request for workers and realms.

**Test.** `TestLostLargeOutputIsRebuilt`. The test of unshared directories stopped the producing worker and expected a failure; it now drains that worker.

**Cost.** The other consumers of the lost instance are rebuilt too. A failed launch reads its large inputs a second time. Two optional fields in events.
