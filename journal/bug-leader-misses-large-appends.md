# A leader that received no large messages kept its role

The lasting-fault suite found it. With an MTU of 600 bytes on the leader's peer links, appends through followers failed for up to 12 s, not for about 3 s.

**Cause.** The leader steps down when it cannot deliver an entry. But the batches of the followers were lost on their way to it, so it had
no entry until some request reached it directly. The first guess, that reconnections reset a timer of that check, was not needed to explain it.

**Fix** (`checkForwarding`). An answer has the sequence of the follower's last batch with commands, while it has unresolved proposals.
If that has not arrived and no other has for 3 s, the follower is failing. If the others are no majority, the leader transfers its role and abstains for 15 s.

The age of a follower's proposals was rejected as evidence, because slow disks look the same. Stepping down was rejected too:
if all links drop large messages, every node would abstain in turn and small appends would stop. A transfer needs a successor.

**Tests.** `TestLeaderThatReceivesNoLargeMessagesIsReplaced` failed before. `TestFollowersThatSendNoLargeMessagesDoNotReplaceTheLeader` and
`TestStalledCommitsAreNotTakenForLostBatches` guard the opposite. In four runs of the suite's case, appends resumed within its limit.

**Cost.** One optional field in an answer. **Limit.** If only a minority of the followers sends appends, their clients must move to another node.

## Still open: all links drop large messages

No successor is better then, but each leader passes its role on. In the simulation, with four nodes that keep proposing large commands, the term rose by 26 in two minutes, and 107 of 600 small proposals
succeeded. Without `checkForwarding`, the term stayed and 190 succeeded. Nothing is lost. A backoff was rejected by reasoning: it would keep a faulty leader that is elected again,
and a successor with a large command of its own steps down through `checkDelivery` anyway. `TestKnownIssueLeaderStaysIfAllPeerLinksDropLargeMessages` shows it.
