# A copy from before the growth led a second realm

An independent model tester found it. A realm grew from one node to five, and the first node restarted on a copy from before that. It elected itself, read
version 0 after version 3 was acknowledged, and acknowledged appends that the realm never got.

**Cause.** The node knew that it was a copy, but "all voters are reachable" was judged by the membership inside the copy: itself.

**Fix** (`core/discovery.go`). Unless a majority of confirmed voters has answered, a copy neither registers nor takes a vote floor
during the first 5 s, nor while a configured node that it has never known is silent. A disk without a sign of a copy waits for such
nodes for 5 s. A sole voter that has served and then hears of a later membership ends as diverged, and keeps its appends as a discarded set.

Two variants were rejected by reasoning. Waiting for every configured node would stop a moved realm whose files still list a removed one,
so nodes with a known boot epoch are exempt. Letting any node end on a contradicting membership would let one forked node end the real realm.

**Tests.** `TestDiskFromBeforeTheGrowthDoesNotLeadASecondRealm` and `TestSoleVoterStopsWhenAPeerHasALaterMembership` failed before.

A second model tester found two gaps. A second history led again after a restart, because the node learned the later membership before it had served.
Such a sole voter now never campaigns, and ends if it has committed another entry at that index (`TestSecondHistoryIsNotContinuedAfterARestart`).
And a copy from before a promotion did not wait for the learner (`TestCopyFromBeforeAPromotionWaitsForTheLearner`).

**Cost.** A realm whose directories were all copied or touched resumes no earlier than 5 s after the start, also one of a single node.

**Limit.** With both the disk and `members` from before the growth, and no contact for 5 s, nothing tells the node from a realm of one that was moved.

**Simulation.** Both random consensus tests passed 600 new seeds after this change, 300 after the [changes to elections](bug-restart-loop-blocks-election.md),
1,300 after the [vote floor of a corrupt WAL](bug-one-wal-sector-on-three-nodes.md), and 600 after its correction. The whole-system tests of random
faults and of power loss then passed 40 new seeds each. A wider run of those ended at the 10 minute limit of `go test`, without a result.
After the last correction, the consensus tests passed 700 more seeds; an earlier run of 1,000 from the same first seed was stopped at its time limit.

A later tester showed the cost of that wait: after a `chmod` on all three voters, the realm stays down while a configured learner is not running,
until it starts or is deleted from `members`. The wait stays. The voters cannot tell that state from two old copies and one lagging node
of a realm in which the learners have been promoted, and serving would then lose acknowledged appends.
