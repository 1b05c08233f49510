# A site reported a fork once headquarters listed it as an uplink

**Found by** an independent model tester (operator tools).

**Symptom.** The site received nothing more from headquarters until `fork resolve`, although there was one history.

**Cause.** A sender used no filter for an uplink, so it compared the chain hash of its whole log with that of the filtered copy.

**Fix.** A copy that is already filtered keeps its filter, which now selects every stream.

**Test.** `TestFilteredCopyContinuesAfterItsRealmBecomesAnUplink`.
