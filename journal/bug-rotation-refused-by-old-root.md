# A rotation cut off the holders of an old `ca.crt`

**Found by** an independent model tester (fleet).

**Symptom.** They refused headquarters with "too many intermediates".

**Cause.** A root of format version 2 has a path length of 0, which the cross certificate exceeds.

**Fix.** Our verifier ignores that limit for a chain with a cross certificate. The command says that other programs need the new file first.

**Test.** `TestUnchangedRootOfFormat2AcceptsTheCertificatesOfARotation`.

**Cost.** None.
