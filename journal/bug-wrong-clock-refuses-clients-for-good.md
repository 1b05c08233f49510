# A node whose clock was past every expiry stopped a site's builds

**Found by** an independent model tester (core).

**Symptom.** The worker kept using that node, which answered `unauthenticated`.

**Cause.** The node blamed the client's certificate, and clients do not leave a node for a final error.

**Fix.** A node whose own certificate has expired by its clock answers `unavailable`.

**Test.** `TestNodeWhoseClockIsPastItsOwnCertificateRefusesNoClientForGood`.

**Cost.** None.
