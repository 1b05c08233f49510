# A revocation by serial number did not stop an enrolled machine

**Found by** a model, while reading the manual's limits.

**Symptom.** The machine went on with an earlier or a renewed certificate.

**Cause.** All its certificates have one key.

**Fix.** Headquarters turns such a request into a revocation by name.

**Test.** `TestRevocationBySerialCoversEveryCertificateOfAnEnrolledMachine`.

**Cost.** A revocation reads the site's machines. Without a name, only the latest reported serial number is recognized.
