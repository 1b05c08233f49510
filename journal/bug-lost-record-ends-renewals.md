# Revoking a lost node of headquarters ended renewals for good

**Found by** an independent model tester (enrollment).

**Symptom.** After a restore, a machine that had enrolled after the backup was refused every renewal once its issuing node was revoked.

**Cause.** The guard against forged certificates requires a record, and ran before the report that restores a lost one.

**Fix.** If the intermediate precedes the latest restore or unplanned promotion, a missing record is no evidence. The machine is then recorded by its report, and renewed at its next request.
A check when the link opens was rejected: only one node of a site has the link, and the race with the revocation remains.

**Test.** `TestMachineWhoseRecordIsLostRenewsAfterItsLostIssuerIsRevoked`.

**Cost.** A thief of such an intermediate can get a forged machine renewed until the intermediate is revoked, but only one that `site list` shows.
A machine of format version 3 must be upgraded first. The first event of the new history must still be readable.
