# A later want ended the resumption of an earlier one

Found by an independent model tester. A want that a failed input had failed was never repeated if a want with a TTL followed it.

**Cause.** Every new want deleted the partition's watch. **Fix.** Only the repetition or a run does. **Cost.** None.

**Test.** `TestLaterWantDoesNotEndTheResumptionOfAnEarlierOne`.

Another independent model tester showed that a later want also ended the resumption if it expired during its run: the run's start deletes the watch, and the run was then canceled.
The append that schedules such a run now repeats the failed want too (`TestWantThatExpiresDuringItsRunDoesNotEndTheResumptionOfAnEarlierOne`). Only `run cancel` then stops that run.
