# A cycle across realms through an optional input is rebuilt without end

**Open.** An independent model tester found it. `hq/model` has the optional input `site-01/plan`, which needs `hq/score`, which needs `hq/model`. After one want, all three were rebuilt about once a second.

**Cause, by reading.** The model is built without the plan, and `requestOmittedInputs` wants the plan without ancestors, so no realm sees the cycle.
The plan's arrival makes the model stale, the taint reaches the plan, and the rebuild omits it again.

**Not built yet.** `checkInputWatch` could ignore an input whose recorded lineage contains the watching instance. That needs a bounded search, and a way to end the watch so that the search is not repeated at each poll.

**Test.** `TestKnownIssueCycleAcrossRealmsThroughAnOptionalInputEnds`.
