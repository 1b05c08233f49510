# A restore took a node without a majority for its realm

**Found by** an independent model tester, on real processes.

**Symptom.** Two of a standby's five nodes were cut off from the others. A restore of headquarters reported `not_longer` for the standby, and lost 100 events that its majority had.

**Cause.** The search ended at the first advertisement of each realm, and kept only the newest. A node without a majority dials too, with its old watermark.

**Fix.** A realm has answered only once a node with a majority has. The search keeps the highest position of all links, and fetches over one that has advertised it.
A longer copy of a minority is still used, and its realm is also listed as `no_answer`.

**Test.** `TestRestoreDoesNotTakeANodeWithoutAMajorityForItsRealm`. The tester's script passes.

**Cost.** A restore waits the full 15 s for a realm without a majority. A node counts as having one for 2 s after it has lost its leader.
