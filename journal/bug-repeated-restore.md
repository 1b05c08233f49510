# A repeated restore hung the realm or fenced the restored site

**Found by** an independent model tester, as two bugs.

**Symptoms.** With one slow disk, a restore was interrupted and repeated at once. All nodes then waited forever for a snapshot.
And a second `restore --from-mirror` against another node fenced the history that the first one was restoring, so the site never shipped.

**Cause.** Only a mutex on one node, held for the length of the call, excluded a second restore. The interrupted call's bootstrap request stayed
active, and committed a manifest whose last event the second call had overwritten. A second node knew nothing of the first one's copy.

**Fix.** A member's probe response says whether it stages a backup, has or coordinates a bootstrap request, or has a realm. Each refuses
an `init` or restore. The command checks again after its confirmation, directly before it commits the fence.

Holding the mutex until the request ends would not do: a request can time out and still commit. Reusing the last fence would
let a site that was restored earlier, but never shipped, return unfenced.

**Tests.** `TestRestoreIsRefusedWhileAnAbandonedOneMayCommit` and `TestRestoreIsRefusedWhileAnotherNodeStagesABackup`.

**Cost.** Two bytes in the probe response of format version 2. Two commands that pass the check within the same few milliseconds can still both fence.
