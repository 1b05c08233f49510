# A salvage omitted acknowledged appends, mirrors and archives

**Found by** an independent model tester, as two bugs.

**Symptoms.** Five nodes served an append and lost power, and three disks were lost. The stale backups of both survivors ended before that append.
And a copied data directory of headquarters refused every stale backup but that of its own log, so the restore dropped an intact fork archive.

**Causes.** A node records its commit index only with its next WAL record, and a backup ended there. Writing that index when idle,
which came first, only narrows the window: the node that acknowledges need not be among the survivors.
A node that is known to be damaged refused stale reads, and only the backup of the own log was exempt.

**Fix.** A node without a leader evaluates its remaining Raft entries without applying them, and the file carries the resulting events apart from
the committed log. A restore first takes the longest mirror, and appends those events unless the mirror has others in their place. Putting
them into the log itself was rejected: the file of a deposed leader would then conflict with the mirror, whose later events would be lost.
Every stale backup is exempt from the refusal; chain hashes still verify each log.

A node without its Raft state, or without the end of a mirror, cannot supply the merged order. Its backup takes the mirrors and archives from their
directories. Ordering them in the backup made the restore look like a full one, which accepted earlier cursors. So the restore orders them, after its own first event.

A tester then found two faults of this fix. A deposed leader's uncommitted events gave its file the highest position, so a salvage now shows the term of
its last entry, which ranks first. And the new header field made every backup unreadable for the previous release, so only a salvage has it.
A node also names its leader for a moment after losing the majority, so a read barrier decides whether a backup is a salvage.

**Tests.** `TestOnlyASalvageHasHeaderFieldsThatThePreviousReleaseRefuses`, `TestSalvageOfADeposedLeaderHasALowerTerm`, `TestSalvageRebuildsTheMergedOrder`, `TestSalvageHasAnAcknowledgedAppendWhoseCommitTheNodeDoesNotKnow`, `TestRestoreKeepsUncommittedEventsUnlessACopyContradictsThem`,
`TestSalvageOfACopiedDirectoryHasItsMirrors`, and `TestAMajorityOfSalvagesHasEveryAcknowledgedAppend` in the simulation.

**Cost.** A salvage can restore an append that was never acknowledged. The backup file has a further section.
