# A revoked node of headquarters kept its other certificate

**Found by** an independent model tester (fleet).

**Symptom.** Clients accepted the machine as `standby/NODE`.

**Cause.** Headquarters revoked both names, but the list got only the argument.

**Fix.** The list gets both. Status has the other name of the pair.

**Test.** `TestRevocationListCoversBothCertificatesOfADataCentreNodeAndNoLaterIntermediate`.

**Cost.** One status request. Without an endpoint, only the names `hq` and `standby` are paired.
