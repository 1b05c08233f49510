# An input that was rebuilt faster than it crossed the link starved the site

**Found by** an independent model tester (builds).

**Symptom.** A transfer took 12 s, and the model was rebuilt every 8 s. A want was still pending after 11 completed fetches.

**Cause.** A run always waited for the chunks of the latest instance.

**Fix.** The scheduler remembers the instances for which a run has waited, and keeps fetching the first. Once it holds one, the later ones count as [undelivered](held-instances.md) for that run.

A fetch without a waiting run had the same fault, by reading: each new record canceled it. It now ends first.

**Tests.** `TestInputThatIsRebuiltFasterThanItArrivesDelaysAWantOnce` and `TestRunningPrefetchOutlastsTheRecordOfASuccessor`.

**Cost.** Such a want says `stale`. A new leader waits for one more transfer.
