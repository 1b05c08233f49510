# A restore took a node without a majority for its realm

**Found by** an independent model tester, on real processes.

**Symptom.** Two of a standby's five nodes were cut off from the others. A restore of headquarters reported `not_longer` for the standby, and lost 100 events that its majority had.

**Cause.** The search ended at the first advertisement of each realm, and kept only the newest. A node without a majority dials too, with its old watermark.

**Fix.** A realm has answered only once a node with a majority has. The search keeps the highest position of all links, and fetches over one that has advertised it.
A longer copy of a minority is still used, and its realm is also listed as `no_answer`.

**Test.** `TestRestoreDoesNotTakeANodeWithoutAMajorityForItsRealm`. The tester's script passes.

**Cost.** A restore waits the full 15 s for a realm without a majority. A node counts as having one for 2 s after it has lost its leader.

## A replaced history on the isolated node

Keeping the highest position was itself a bug, which a tester suspected by reading. The isolated node had 500 events of a history that its majority had since replaced by resolving a fork.
A restore took those, and lost the 20 acknowledged events of the current history.

The search now keeps the answers with and without a majority apart. It uses the majority's copy, and the minority's only where that continues the result.
Ignoring the minority was rejected, because the node that answers for the majority may lag. A dry run does not report that continuation, so it can name too early a position.
`TestRestorePrefersTheMajorityToAnIsolatedNodeWithAReplacedHistory` fails without the fix.

Between realms the longest copy still wins, whatever its history; `--ignore-copies` excludes a realm.
