# One bad WAL sector on each of three nodes halted the realm

An independent model tester found it. Three of five nodes had one zeroed sector each, in different records. No leader was elected, although every record had four intact copies.

**Cause.** Damage before the last record made a node replace its whole WAL, with its term and the end of its log. It could not vote until a leader had repaired it.

**Fix.** Before the replacement, `wal.Salvage` reads what is valid. If the last record and its trailer are intact, and the timestamps show no copy, the
new WAL starts with the term, the last readable state and the end of the lost log as a vote floor. The node votes for logs that reach it, and answers no read until it has caught up.

Reusing the damage of a lost tail was rejected by reasoning: a majority with that damage lowers its floor to the latest reachable log, which here could be empty.

The first version caused a hang, which a second model tester found. Peers took such a node for intact, so a moved directory with the only whole log waited for
an "intact majority" without one. Answers now say that a node has only a floor (`TestCopyWithAllEntriesDoesNotWaitForANodeThatHasOnlyAVoteFloor`).

**Tests.** `TestMajorityWithDamagedEarlierRecordsElectsOnlyAPeerWithAllEntries` failed before. `TestOldFilesWithADamagedRecordGiveNoVote` guards the opposite.
The simulation's rule that a damaged node never votes now exempts a node with such a floor; its checks of the history are unchanged.

**Cost.** A corrupt WAL is read twice. **Limit.** One node must have the whole log: records are not combined from several damaged nodes. A node whose last write was also torn has no floor.
