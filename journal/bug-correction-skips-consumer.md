# A correction rebuilt no partition whose last run was not a final failure

An independent model tester found three cases, each under plain use. The partition stayed `failed` or `missing`, and its consumers `tainted`, without an open want.

| Case | Cause | Fix |
| --- | --- | --- |
| With `max_attempts: 1`, the correction arrives while the failure is deferred. | A taint skips a partition with an open rebuild want, but that want gets no further run. | A deferred failure does not count as a rebuild. |
| A want expires or is canceled after the consumer's final failure. | The recorded run had to be the partition's last. | The taint searches the 64 records since the last instance or taint. |
| The wrong input makes the consumer report a missing input that fails. | Such a run was not recorded as a consumer. | It is. A taint during the wait adds a want, after which a failed discovered input is dropped and the job reports its inputs again. |

A partition that was never built and has only reported inputs is not rebuilt: a late event would otherwise restart a canceled backfill.

**Rejected without being built.** Dropping a failed discovered input after any taint of the realm. With continuous late events, its want would never fail.

**Tests.** `TestCorrectionRebuildsAPartitionWhoseFailureIsDeferred`, `TestCorrectionRebuildsAFailedConsumerWhoseLaterWantHasExpired` and `TestCorrectionRebuildsAConsumerThatHasReportedAWrongInput` fail without the fix.
`TestTaintBuildsNoConsumerWhoseFirstWantWasCanceledAfterItReportedAnInput` checks the exception.

**Cost.** A run that reports missing inputs appends one event per input, as a success does. That needs the new worker.
By reading, a consumer whose last attempt ends by a lost worker is still not recorded.

**A regression.** The first version kept every want open while it dropped the failed input. An independent model tester showed that continuous late events then had the effect that was rejected above.
The failure now ends the wants from before the taint, and only the later ones get the next run (`TestWantFailsByADiscoveredInputWhileLateEventsKeepRebuildingItsConsumer`).
While late events continue, each such rebuild uses the attempts of that input again.
