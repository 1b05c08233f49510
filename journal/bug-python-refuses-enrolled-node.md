# The Python client refused every enrolled node

**Found by** an independent model tester (connectors).

**Symptom.** "unable to get certificate CRL".

**Cause.** OpenSSL needs a list from the issuer of the leaf, and an intermediate signs none.

**Fix.** The package checks the chain against `revoked.crl` itself, including revocations by name.

**Test.** `TestPythonClientAcceptsAnEnrolledNodeUntilItIsRevoked`.

**Cost.** It trusts that file as it does `ca.crt`, without checking its signature. Before Python 3.13 it uses a private method of `ssl`.
