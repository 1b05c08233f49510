# A replacement asked only the revoked node

**Found by** an independent model tester (fleet).

**Symptom.** It never joined, although the site had a leader.

**Cause.** It took the first node that was ready, also without a leader.

**Fix.** It takes a random node that has a leader.

**Test.** `TestSiteMovesToOtherAddressesAndReplacesItsFirstNodeAndAWorker`.

**Cost.** None.
