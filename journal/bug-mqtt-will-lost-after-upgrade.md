# Devices that connected during the rolling upgrade lost their wills

**Found by** an independent model tester (clients).

**Symptom.** After the upgrade and a failure of their node, their wills were never stored.

**Cause.** Only the CONNECT recorded a will, and only at format version 4.

**Fix.** An open connection records its will once its node has seen that version.

**Test.** `TestWillOfAConnectionFromTheRollingUpgradeOutlastsItsNode`.

**Cost.** One commit per such connection.
