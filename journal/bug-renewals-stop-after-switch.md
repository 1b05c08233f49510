# Renewals stopped after a switch to the data centre with the earlier delegation

**Found by** an independent model tester (fleet).

**Symptom.** Nothing was logged, and the sites expired.

**Cause.** A node left every machine with a later intermediate to a peer that did not exist.

**Fix.** It does so only for a member of its own data centre, and only for half of the validity.

**Test.** `TestDataCentreWithAnEarlierDelegationRenewsTheMachinesOfTheOther`.

**Cost.** None.
