# A revocation missed a certificate because the clock of headquarters was behind

**Found by** an independent model tester (operator).

**Symptom.** `cert revoke` listed a certificate as revoked, and its holder kept appending.

**Cause.** A revocation by name covers the certificates that were issued until its time, which headquarters takes from its own clock. The CA had dated this one by another.

**Fix.** The command also revokes by serial number each certificate of the CA's directory that is later than the answer.
Sending the CA's time was rejected: if that clock was years ahead, the name could get no valid certificate until then.

**Test.** `TestRevocationCoversACertificateFromAClockThatIsAheadOfHeadquarters`.

**Cost.** Without the CA's directory the certificates are unknown, and the command can only warn that the clocks differ.
