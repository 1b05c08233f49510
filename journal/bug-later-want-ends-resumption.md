# A later want ended the resumption of an earlier one

Found by an independent model tester. A want that a failed input had failed was never repeated if a want with a TTL followed it.

**Cause.** Every new want deleted the partition's watch. **Fix.** Only the repetition or a run does. **Cost.** None.

**Test.** `TestLaterWantDoesNotEndTheResumptionOfAnEarlierOne`.
