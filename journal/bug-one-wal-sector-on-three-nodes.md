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

**Cost.** A corrupt WAL is read twice. **Limit of that fix.** One node must have the whole log: records are not combined from several damaged nodes. A node whose last write was also torn has no floor.

## Combining the records

That limit is removed (`core/reassembly.go`). It also ended a realm of one node whose damaged record was below its checkpoint.

The vote floor names the last entry of the lost log, and by Log Matching the whole log. After 5 s without a leader, the node follows it backward through the readable records of
`wal.damaged` and the fragments that its peers send. An entry's predecessor is the one before it in any log, or the entry of the same term with the previous index. The trace ends at the
node's present log or at any checkpoint of the realm. Only then does the node install that checkpoint and append the entries, with the commit index of its last record.

**Why it is safe.** The result is the log that the node had, and no entry that it has received since is removed, except by a committed checkpoint. The old commit index gives it the old
membership. The election is the ordinary one. While a leader exists, nothing changes.

Combining only entries that are known to be committed was rejected by reasoning: the last ones before a power loss are not, and the floor needs them.

**Tests.** `reassembly_test.go`, and `TestRealmResumesWithAnotherDamagedWALRecordOnEveryNode` with real processes. A script with a checkpoint resumed after 5.4 s on one node and 6.0 s on three.

| Planted bug | Failing seeds of 100, random test |
| --- | --- |
| No reassembly | 31 |
| A fragment is found by its index alone | 9 |

**Cost.** The readable entries stay in memory until the node has its log again. Two new control messages, which earlier releases ignore.
**Limit.** An entry that no reachable node can read, or one above 22 MiB that only a peer can, still leaves no leader. So does a WAL that also lacks its last record.
