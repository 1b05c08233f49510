# An abandoned `--restore` later removed every healthy node

**Found by** an independent model tester (operator).

**Symptom.** A node at the spare's address removed and revoked all voters.

**Cause.** It inherited the spare's list of nodes to replace.

**Fix.** Only a node of the same invitation inherits a restore. Any other sees the old nodes as its peers.

**Test.** `TestAbandonedRestoreReplacesNoRunningNode`.

**Cost.** None.
