# One late event stopped the schedules of a cut-off site

Found by an independent model tester. The lineage was `site/rollup`, `hq/model` and a scheduled `site/forecast`. During a cut, a late event rebuilt the rollup, and 0 of 30 forecasts ran.
With a hidden partition before the model, 30 of 30 did.

**Cause.** The lineage check told a replaced ancestor from a wrong one only behind [hidden lineage](bug-taint-through-hidden-lineage.md). A visible one blocked its remote consumers until their realm had tainted them.

**Fix.** If the check blocks a partition that has a want of a schedule, backfill, input or rebuild, a second check applies the rule of hidden lineage: a replaced ancestor blocks for at most 10 s, and only in contact.
It serves only those wants. Its runs record no checked position, so the check for a client's want continues through them, and that want still reflects the late event.
A client's taint and a retired realm block both checks.

**Rejected without being built.** One relaxed check for all wants, as for hidden lineage: a client's want would miss a late event that it has waited for so far.

**Tests.** `TestLateEventStopsNoScheduleOfACutOffSite`, `TestClientsTaintAfterALateEventStopsTheScheduleOfACutOffSite` and `TestScheduleOfAConnectedSiteAwaitsTheRebuildAfterALateEvent`. The tester's script builds 30 of 30.

**Cost.** What is built meanwhile is built again after the heal, also at headquarters if a site is cut off. Each taint makes the checks read those instances again, which matters for a job that reads its own previous partition.
`want why` uses only the strict check, so it names the taint for a scheduled want that lacks only a worker.

**Two regressions**, both found by an independent model tester within minutes.

- A late event lifted the block of a client's taint. The check ended at the replaced instance and so missed a taint of its inputs, and a taint of a partition that was being rebuilt left no record.
  The check now continues with the inputs of a replaced instance, and such a taint writes a record. Hidden lineage had both gaps before, and shares the fix (`TestLateEventHidesNoTaintOfAClientFromACutOffSite`).
  A third realm kept its cached result until that taint also announced the instance again (`TestThirdRealmLearnsOfAClientsTaintDuringARebuildAfterALateEvent`).
- A job that rejects a new rollup with an old model failed a client's want, which had succeeded after the heal before. The last failed attempt on outdated inputs now ends no want:
  all wait for the other realm and then get new attempts (`TestRunWithOutdatedInputsFailsNoWant`). So such a partition can have twice `max_attempts` runs.

**Open.** If the cut starts while headquarters itself rebuilds the model, the site has the taint but no instance, and its consumers wait for the heal (`TestKnownIssueCutDuringTheRebuildOfAnInputAfterALateEventStopsNoSchedule`).
Using the replaced instance was rejected without being built: the site has imported its invalidation already, so nothing would rebuild those consumers, and a delay would become a wrong answer.

**Leads of the same tester**, each checked with a test.

- A run with outdated inputs could report an input that fails, and so fail a client's want. The partition now waits for current inputs, and its job reports its inputs again (`TestInputThatARunWithOutdatedInputsHasReportedFailsNoWant`).
- Such a run has no `checked_position`, so each earlier report of a lost optional input counted as an arrival, and it was rebuilt without end. Its own position now counts (`TestLostInputOfARetiredRealmIsOmittedOnceByARunWithOutdatedInputs`).
- An earlier release ignores `has_outdated_inputs`, so its fold gives the failure to the wants. That state is valid, loads from a checkpoint and converges once the wants end (`TestFoldOfAnEarlierReleaseStaysValidAfterARunWithOutdatedInputs`).
  If such a node becomes the leader meanwhile, those wants fail.

**A regression of the rule for reported inputs.** An independent model tester built the failed input that a run with outdated inputs had reported. The partition still waited
for the heal, because the fold keeps that failure and nothing marked the partition dirty. The scheduler now checks for a repair every 2 s;
`TestRunWithOutdatedInputsIsRepeatedOnceItsFailedReportedInputIsBuilt` fails without that, and the tester's script passes.
