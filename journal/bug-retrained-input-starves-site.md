# An input that was rebuilt faster than it crossed the link starved the site

**Found by** an independent model tester (builds).

**Symptom.** A transfer took 12 s, and the model was rebuilt every 8 s. A want was still pending after 11 completed fetches.

**Cause.** A run always waited for the chunks of the latest instance.

**Fix.** The scheduler remembers the instances for which a run has waited, and keeps fetching the first. Once it holds one, the later ones count as [undelivered](held-instances.md) for that run.
The oracle showed that this run also satisfied wants that follow the successor. Its trace now covers only what the awaited instance did.

**Undone.** Each new record also cancels a fetch for which no run waits. A change let that fetch end first. A reviewer showed that a large tainted model then kept its small successor from arriving before a cut.

**Test.** `TestInputThatIsRebuiltFasterThanItArrivesDelaysAWantOnce`.

**Cost.** Such a want says `stale`. A new leader waits for one more transfer.
