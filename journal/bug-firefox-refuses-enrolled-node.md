# Firefox refused every enrolled node

**Found by** an independent model tester (fleet).

**Symptom.** `SEC_ERROR_CERT_NOT_IN_NAME_SPACE`, without an override.

**Cause.** It rejects any URI below a constraint on URIs.

**Fix.** The chain has a [second path for servers](enrolled-fleet-life.md).

**Test.** `TestEnrolledNodeHasAPathWithoutURIConstraintsOnlyAsAServer`.

**Cost.** One more certificate per handshake, and one `cert delegate` after the upgrade.
