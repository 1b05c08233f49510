# `recover` deleted the intact records of a damaged WAL

An independent model tester (core) found it. With one damaged record on each current node, the last acknowledged appends were lost, although their own records were intact.

**Cause.** The earlier Raft directory was deleted once the node had caught up with the new group.

**Fix.** The appends that it has and the recovered log lacks first become a discarded set, with its alarm.

**Tests.** `TestRecoveryKeepsTheIntactAppendsOfADamagedWAL`.

**Cost.** An operator must append them, because their evaluation may depend on the unreadable entry. The set can also have refused appends.
