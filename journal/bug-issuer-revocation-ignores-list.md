# The revocation of an intermediate ignored the list of the CA

**Found by** an independent model tester (enrollment).

**Symptom.** If the node had been revoked in `revoked.crl`, `cert revoke hq/issuer-NODE` spared the stolen intermediate, or covered that of the replacement.

**Cause.** Headquarters took the time of the node's revocation only from its own records, and the command let that answer override the list.

**Fix.** Both take the latest time that they know. The command asks for a copy of the list if that has a later one.

**Test.** `TestIssuerRevocationFollowsTheLatestRevocationOfItsNodeInTheListOfTheCA` and `TestListCoversAnIntermediateUpToTheRevocationOfItsNodeThatHeadquartersLacks`.

**Cost.** None.
