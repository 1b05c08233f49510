# A node without own events could not save its mirrors

**Found by** a test of a salvage with a nearly idle headquarters.

**Symptom.** A node had lost its `raft` directory, and its own log had no whole block yet. `backup --stale` failed with "this node has no events of realm hq to back up",
and `--stale --realm site-01` with `unavailable`. The mirror may have been the last copy of a lost site.

**Cause.** A backup file starts with at least one event of its realm. A backup of one mirror looked that up in the Raft state.

**Fix.** Without Raft state and without a leader, `--stale --realm NAME` reads the mirror or fork archive from the disk, with the checks of a full salvage. The refusal of the full salvage lists the names.

**Rejected.** A file with mirrors and no own event. No release reads one, and a restore has no parent for its incarnation.

**Tests.** `TestNodeWithoutRaftStateAndOwnEventsBacksUpEachMirror` and `TestLostSiteIsRestoredFromTheMirrorOfANodeWithoutRaftState` failed before.

**Limit.** Headquarters itself then needs another source, or `init`. It gets the events back from the restored site.
