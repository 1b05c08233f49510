# A damaged role file truncated an intact log

**Found by** an independent model review of the design, and an independent model tester of promotion.

**Symptom.** The node raised a false alarm of lost appends. With further damage it waited forever for blocks of its earlier role.

**Cause.** Damage counted as no role change, so the node applied its first entries to the log of the other realm.

**Fix.** Such a node applies nothing, and installs no earlier role, until its checkpoint or a peer's names the role. If its logs reach that manifest, it only rewrites the file.

**Tests.** `TestNodeWithADamagedRoleFileChangesNoLogUntilASnapshotNamesItsRole`, which replaces the test that required the repetition, and `TestNodeWithADamagedRoleFileAndACheckpointNeedsNoPeer`.

**Cost.** If its WAL is damaged too, the node serves nothing until the leader notices the stall. It reports its first realm name meanwhile.
