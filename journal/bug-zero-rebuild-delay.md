# `rebuild_delay: 0s` meant 30 s

**Found by** an independent model tester (clients).

**Symptom.** The key was dropped without a message.

**Cause.** 0 selects the default, and the check for explicit zeros lacked this key.

**Fix.** `job apply` refuses it, and names `1ms`.

**Test.** The test of explicit zeros in `jobfile`.

**Cost.** A file with that line must be edited.
