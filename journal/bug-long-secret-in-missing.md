# The start of a long secret reached a message

**Found by** an independent model tester (builds).

**Symptom.** A job reported a secret of over 255 characters as a `missing` name.

**Cause.** The error quoted a prefix, which the redaction did not recognize.

**Fix.** The error for such a name has only its length.

**Test.** The case `long` in the worker's contract test.

**Cost.** None.
