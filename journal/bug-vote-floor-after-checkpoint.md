# No vote floor if the damaged record had the only State

An independent model tester saw `has_vote_floor: false` in random runs, after damage within 1 s of a checkpoint.

**Effect.** It was suspected to break safety, but by reading it does not: such a node joins as damaged, and neither votes nor counts as intact until it has caught up.
A realm that needed its vote had no leader, although a peer had the whole log.

**Cause.** A checkpoint releases the earlier WAL files, and the next State followed a second later. `salvageState` needs one, for the realm ID, the epochs and the stamp.

**Fix.** The 16 records after a checkpoint repeat the State, so a damaged page of 4 KiB that spares the last record also spares a State. Every release reads such records.

| Rejected by reasoning | Why |
| --- | --- |
| A floor without a State | It could belong to an earlier realm of that name, or to a copy. |
| Keep the file with the previous State | Under load, up to one more checkpoint interval of WAL. |
| A second file with the State | Two more syncs per checkpoint, and an older release would leave it stale. |

**Test.** `TestVoteFloorSurvivesDamageToTheFirstStateAfterARelease` failed before.

**Cost.** 16 more States per checkpoint, and no further write or sync. **Limit.** If the checkpoint is the last record and has the only State, there is still no floor.
`TestKnownIssueVoteFloorSurvivesDamageToACheckpointThatIsTheLastRecord` shows that.
