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

## Failed attempt: combining the records

That limit is still open (`TestKnownIssueRecordsOfSeveralDamagedWALsAreNotCombined`). It also halts a realm of one node whose damaged record is below its checkpoint.
Commit f5f762b removed it, and was reverted before any release, because it could erase a node's event log. Its design follows.

The vote floor names the last entry of the lost log, and by Log Matching the whole log. After 5 s without a leader, the node follows it backward through the readable records of
`wal.damaged` and the fragments that its peers send. An entry's predecessor is the one before it in any log, or the entry of the same term with the previous index. The trace ends at the
node's present log or at any checkpoint of the realm. Only then does the node install that checkpoint and append the entries, with the commit index of its last record.

**Why it seemed safe.** The result is the log that the node had, and no entry that it has received since is removed, except by a committed checkpoint. The old commit index gives it the old
membership. The election is the ordinary one. While a leader exists, nothing changes. This argument covers only the Raft log, and not what an install does to the store.

Combining only entries that are known to be committed was rejected by reasoning: the last ones before a power loss are not, and the floor needs them.

**Its tests, reverted with it.** `reassembly_test.go`, and `TestRealmResumesWithAnotherDamagedWALRecordOnEveryNode` with real processes. A script with a checkpoint resumed after 5.4 s on one node and 6.0 s on three.

| Planted bug | Failing seeds of 100, random test |
| --- | --- |
| No reassembly | 31 |
| A fragment is found by its index alone | 9 |

**Its cost.** The readable entries stay in memory until the node has its log again. Two new control messages, which earlier releases ignore.
**Its limit.** An entry that no reachable node can read, or one above 22 MiB that only a peer can, still leaves no leader. So does a WAL that also lacks its last record.

### What an independent model tester found

All three showed on real processes, and each passed without its trigger.

1. **It erased the event log** (3 of 3 runs, with one node and with three). Retention had deleted events, the WAL still had the previous checkpoint, and one bit flipped in the latest
   checkpoint record of every voter. The trace ended at the older checkpoint, whose floor was below the node's deleted prefix. So the install truncated the own log to nothing (`startAtFloor`),
   which is safe only for a leader's offer, whose peers have the log. 24.6 MB were deleted, with 47 acknowledged appends that headquarters lacked, and `backup --stale` failed.
   Without the reassembly there is no leader, but the log is kept and the salvage succeeds.
2. **It stopped between two terms** (2 of 2). A damaged record without entries, such as a boot's epoch or vote, left the first entry of the next term without a known predecessor.
   The realm stayed down although every entry was readable.
3. **Its input was deleted early** (2 of 2). A node whose WAL recorded an earlier repair deleted the new `wal.damaged` at once, so a restart ended the reassembly for good.
   That deletion is older than the attempt, and [is fixed](bug-damaged-wal-deleted-early.md).

### What a second attempt must do

- Never truncate or drop stored events. Refuse a checkpoint whose floor is below the local deleted prefix, as `Restore` does with `ErrInstallIncomplete`. Check `startMergeLog` and `fillLog` too.
- Ask the peers for a later checkpoint before installing the node's own older one, and keep asking after a refusal.
- Cross a gap between two terms only with proof, because the gap could hide an overwrite. A sole voter never overwrites entries.
- Keep `wal.damaged` across restarts until the node has its log again.
- Test with the real store and retention, and damage every kind of record: checkpoints and records without entries too. After each run, with or without a leader, compare the stored events.
