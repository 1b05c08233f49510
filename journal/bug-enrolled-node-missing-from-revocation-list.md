# `cert revoke` left an enrolled node out of `revoked.crl`

**Found by** an independent model tester (fleet).

**Symptom.** The command succeeded, and clients with the current list sent tokens to the stolen node.

**Cause.** It edited the list only for certificates in `issued/`, which has none of an intermediate.

**Fix.** It always adds the name, up to the time in the answer of headquarters.

**Test.** `TestRevocationListCoversBothCertificatesOfADataCentreNodeAndNoLaterIntermediate`.

**Cost.** None.
