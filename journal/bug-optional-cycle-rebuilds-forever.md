# A cycle across realms through an optional input was rebuilt without end

An independent model tester found it. `hq/model` has the optional input `site-01/plan`, which needs `hq/score`, which needs `hq/model`. After one want, all three were rebuilt about once a second.

**Cause.** The model is built without the plan, and `requestOmittedInputs` wants the plan without ancestors, so no realm sees the cycle.
The plan's arrival makes the model stale, the taint reaches the plan, and the rebuild omits it again.

**Fix.** An arrival does not count if the input's lineage has read or omitted the watching partition. The result is cached by run, and logged.
The search starts only once a rebuild has omitted the input whose arrival caused it, so an ordinary arrival costs one read. The watch stays, so the input is used once it is rebuilt without the cycle.

**Wrong guess.** Searching only the inputs that were read left two partitions that are optional for each other: both omitted the other, arrived, and were rebuilt at the same time, 160 runs a minute.

**Rejected without being built.** Failing the rebuild by the recorded lineage, because that lineage outlasts the correction of the job file.

**A regression.** The first version searched every input that was not its partition's first run. An independent model tester showed that 200 reports without a cycle were then rebuilt after 98 s instead of 1 s
(`TestArrivalOfRebuiltOptionalInputsWithManyAncestorsRebuildsAllReports`).

**Tests.** `TestCycleAcrossRealmsThroughAnOptionalInputEnds`, `TestCyclesThroughSeveralOptionalInputsOfOnePartitionEnd` and `TestCycleOfTwoOptionalInputsEnds`.

**Cost.** A cycle costs one more rebuild. Its search reads up to 1,000 ancestors. A cycle beyond that, or through a realm that is not mirrored, is not found.
