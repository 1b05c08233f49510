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

## Three cases that needed no isolation

A model found these while it examined the limit above. Each test in `growth_test.go` named here failed before.

| Case | Fix | Test |
| --- | --- | --- |
| A rolled-back block device leaves no sign of a copy, so a sole voter served after about 150 ms, and its peers probe once per second. With real processes on an ext4 image and no partition, 2 of 5 rollbacks acknowledged a version again; with the fix, 0 of 10. | With one or two voters, none of them confirmed, a boot waits 1.5 s for probes, as `init` does. | `TestRolledBackFoundersWaitForTheFirstProbesOfLaterMembers` |
| Probes arrived, but the node's own messages did not. It learned a membership only from an answer, so it led regardless. | The index in a probe suffices to stop a sole voter, and to make a copy wait. An index whose change is in the node's log does not count. | `TestOldSoleVoterThatOnlyReceivesProbesDoesNotLead`, `TestServingSoleVoterStopsWhenItOnlyReceivesProbes`, `TestOldFoundersWithAnOldConfigurationThatOnlyReceiveProbesElectNoLeader` |
| A configured node with a stored boot epoch counted as removed. Any message of the grown realm stores those of its new members. So two old copies and a lagging node lost entries although `members` was current. It showed by accident, through messages that a test had left in transit. | The state lists the nodes whose epoch arrived before their membership. | `TestOldFoundersWaitForConfiguredNodesOfWhichTheyHaveOnlyHeard` |

**Cost.** A realm of one node, and one of two that restarts whole, serves 1.5 s after its start. Requests wait meanwhile.

## Why the isolated node cannot be fixed

Take two runs. In the first, a realm of one node is stopped at time T, and its directory and configuration are moved to another machine. In the second, the realm
grows after T, and the same two are restored on a machine that no later member reaches. The node reads the same bytes and receives no message in both, so it decides
alike. It must serve in the first run without an operator, so it serves in the second. An empty directory and `init` are the same argument with T before the founding.
A longer wait only moves the length of the partition that is needed. These were rejected by reasoning:

| Option | Why not |
| --- | --- |
| Ask a linked realm | A site must start while it is cut off. |
| Keep the members in a second file outside the data directory | A restore of the machine brings that back too, the systemd unit allows no such write, and a real `init` or `restore` would need an operator to delete it. |
| Refuse to promote a node that some voter's `members` lacks | It ends `member add` without restarts, and the old file can be restored with the old disk. |
| Wait for a stored learner that `members` lacks | It helps only with a copy made during a catch-up, and a moved realm with a mistyped learner could not start. |

## The wait for a learner

One silent new node can have become a voter unnoticed only if a majority of the stored voters lost data, which exceeds the fault bound. It now counts as an absent voter: if a majority,
with it counted, has only touched files, the realm resumes (`TestTouchedVotersResumeWithoutOneLearner`). That gives up what the rule for common damage gives up for a voter.

The first version did so for any number of learners. But with two, two old copies and one lagging, touched node are within the bound, so that wait stays. It also stays for copied
directories, which wait for an absent voter too (`TestKnownIssueCopiedVotersWaitForAnAbsentLearner`), and for a sole voter, which is no majority of two.

A further lead said that a restored sole voter may never campaign beside a storage node. `TestRestoredSoleVoterLeadsBesideAStorageNode` did not show that in 200 seeds.
By reading, it stays down if the storage node has seen a later state of its disk. It has then lost writes, and must not lead.
