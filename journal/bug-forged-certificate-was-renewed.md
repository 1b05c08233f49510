# A thief's certificate was renewed under a good intermediate

**Found by** a model, while reading the manual's limits.

**Symptom.** A certificate from a stolen intermediate would have outlasted the revocation of that intermediate.

**Cause.** A renewal needed only a valid certificate.

**Fix.** If the node of the intermediate is revoked, the key must be in the record of the site.

**Test.** `TestCertificateThatAThiefHasIssuedIsNotRenewed`.

**Cost.** Such a renewal needs a majority of headquarters, and a machine whose record is lost then needs a token.
