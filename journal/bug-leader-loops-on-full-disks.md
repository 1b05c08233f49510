# Two nodes without space passed leadership back and forth

An independent model tester found three cases. Two of five nodes below the disk reserve caused 42 elections in 20 s, and every append failed.
Two nodes without inodes, which could not apply entries, did the same and reported themselves as ready. And `member remove` took away the majority with space.

**Cause.** The leader's test of a peer's health knew only the WAL. The reserve and a stalled state machine made a leader resign, but did not exclude a successor.

**Fix** (`core/health.go`). Answers to probes carry both states. Such a node is no successor and campaigns last. A node with a stalled state machine refuses
appends, says so, and is not ready. A change of voters is refused if it loses the majority with space.

Counting the reserve as plain ill health was rejected: when all disks are low, the operator must still be able to promote a larger node and remove the leader.

**Tests.** `TestLeadershipNeverMovesToANodeBelowItsReserve`, `TestRemovalThatLeavesNoMajorityWithSpaceIsRefused` and
`TestNodesThatCannotApplyReportThatAndGiveUpLeadership` failed before. `TestLeaderIsReplaceableWhileAllNodesAreBelowTheirReserve` guards the rejected variant.

**Cost.** One optional field in an answer. A node of the previous release does not report its reserve.

A later lead was confirmed: a learner below its reserve was promoted, and so raised the majority without adding a node with space. That is now refused while a
majority has space (`TestLearnerBelowItsReserveIsNotPromoted`).
