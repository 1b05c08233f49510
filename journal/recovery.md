# Old, empty and damaged disks

## Problem

Raft assumes that a disk never goes back. With a restored disk the library panics, or helps to elect a leader that
overwrites committed entries. `docs/recovery.md` describes the protocol.

## Simpler versions that fail

| Version | Counter-example | Test |
| --- | --- | --- |
| Only votes wait for catch-up | C helps elect D, rolls back, and acknowledges the old leader. Both commit. | `TestRolledBackNodeDoesNotAcknowledgeADeposedLeader` |
| A term fence without epochs | C votes for D, rolls back, and helps A commit. E's late vote elects D. | `TestVoteFromBeforeARollbackIsNotCounted` |
| A plain majority after the grace period | Stale C with lagging D and E outvotes the intact A. | `TestStaleMajorityDoesNotOutvoteAnIntactNode` |

## Changes to the first design

- **Resetting the leader's progress** was to be a leadership transfer, which is an election whenever a wiped node returns.
  The leader now removes and adds the follower in its local configuration at each new epoch. With an even count of voters
  the removal alone would shrink the quorum for an instant and commit too much, so a placeholder voter stands in.
- **Clamping a heartbeat's commit index** became a mere guard: a message addressed to an earlier epoch is dropped.
- **Witnessing the durable index** gives false alarms, because a leader may truncate a follower's log. Peers witness a
  count of WAL writes, which advances only while the node is confirmed. Otherwise its first message would erase the trace.
- **The grace period starts when a majority becomes reachable**, not at boot. Otherwise a node that waited alone would
  act on the first two answers after a partition heals, a moment before the intact node's answer.
- **A node that answers but cannot vote counts as absent** after the grace period: one with a stalled disk, or in a
  minority. Otherwise it blocks every election that needs all present voters.
- **A copy is trusted only when no undamaged majority exists.** Witnesses can lag, and catching up is always safe.
- **Founding is a two-phase commit.** With one phase, a crash leaves a founder and four empty nodes that count as damaged.
  The coordinator stores its decision before showing it, or a delayed message could commit an abandoned attempt.

## What the simulation found

- An empty node that reached too few peers to join answered probes but no vote requests, and blocked elections forever.
  One seed in the first 1,000.
- A coordinator applied the founding entry before its decision was durable, lost power, and founded the realm again with
  another ID. Three seeds in 6,000, and the only safety violation found.
- A learner was promoted as soon as it was confirmed, lost power before that was durable, and returned as a damaged
  voter. Two seeds in 6,000. Promotion now waits for the write.
- After a restart, a removed node knew of its removal and stayed out, while the survivor had not committed it and needed
  that vote. Two seeds in 6,000. A node now commits a change that a peer reports and its own log has.
- A leader reached only a follower with a full disk and one bridge node, whose leader lease blocked the connected majority.
  One seed in 4,000. A leader that cannot commit now yields if a peer reaches voters that it does not.
- A follower with a stalled disk accepted appends that it could never apply. It now refuses them.
- A livelock in forwarding (`group-commit.md`).

## Planted bugs

| Bug | Failing seeds of 100 | Scripted test that fails |
| --- | --- | --- |
| Acknowledge before fsync | 15 | power loss on all five |
| Read without ReadIndex | 92 | paused leader |
| Vote while known damaged | 1 | two damaged nodes and a lagging one |
| No term fence | 0 | first counter-example |
| Count a superseded vote | 0 | second counter-example |
| Plain majority | 2 | third counter-example |
| No progress reset | 3 | restart without election |
| Accept a forwarded batch twice | 91 | overload |
| Stamp entries with the leader's own clock | 63 | wrong clock |
| Report an unknown outcome as a refusal | 29 | equally slow disks |

Independent random faults caught neither "vote while known damaged" nor "plain majority" in 100 seeds. They show only
since two compound faults were added, which commit on a bare majority and then destroy those copies. For the fence and
the epochs, the scripted tests are the evidence, not the seed count.

## A removal that only the leader knew

`TestLeaderIsReplacedThroughALearner` failed in 5 of 960 runs on a loaded host. A removal was acknowledged at its commit.
If the removed node and the leader both stopped before the others learned the commit index, two survivors still counted
four voters and could not elect. A removal now ends once the probes of a majority of the remaining voters report the new
membership, which takes up to about a second. 1,920 further runs passed. Two windows remained: a probe reports what is in memory,
which a power loss takes, and a node that removes itself gets no probes. The requester now reads each voter's durable
membership from the answers to its own probes. `TestAnyRemainingMajorityElectsAfterAnAcknowledgedRemoval` covers both.

That fixed one of the ways in which an operator learns of a change. A promotion was still answered at its commit, the retry
of a removal got `not_found` at once, and `member list`, which the manual polls, showed the membership in memory. No
change was lost, because its entry is on a majority. But after a power loss, three of five new voters could wait for
three of the four old ones. Five of the nine cases of `TestReportedMembershipChangeSurvivesPowerLossWithAnyMajority` failed;
adding a learner changes no majority. All three now report the same durable membership, and a node probes five times as
often until it knows that. Shipping still counts by the newest membership.

## The resulting protocol

Raft assumes that a disk never goes back. A node cannot verify that alone, so every boot takes these steps:

1. Read the boot epochs from a sufficient set of voters, and durably register a higher one there.
2. Adopt the highest term of that set, with the vote already cast.
3. Propose an empty entry and apply it. The node is now **confirmed**.

A **sufficient set** is a majority of confirmed voters; or all voters; or, once a majority that can vote has been reachable for 5 s,
all voters that are not absent, with a majority not known damaged. A candidate also counts votes only from a sufficient
set. Messages carry all known epochs, and those of an earlier boot are dropped.

## A higher epoch is no proof of a rollback

Seed 9102001360 of `TestRandomFaultsCombineRollbacksWithFullDisks` marked an intact node as damaged, while a second one of
three really was. Such a realm elects no leader. The first guess, the full disk of the witness, was wrong. Logging each choice of an epoch showed:

1. A boot announced epoch 28. A power loss took it from the peers, but one message stayed in the network.
2. The node lost its disk, read epoch 26, registered 27 and caught up.
3. The message arrived. The node restarted before it had stored 28, and took the peers' 28 for proof that its disk had gone back.

The proof was true, but of a loss that the node had already repaired. Only epochs that completed their registration are ordered in time.

| Option | Decision |
| --- | --- |
| Ignore epochs, and rely on the count of confirmed writes | Planted: `TestRollbackToTheDiskBeforeARegistrationIsDetected` loses an entry. Peers store an epoch before the boot votes, but a count only up to 3 s later. |
| A damaged node skips many epochs | Rejected by reasoning: the lost boot may have skipped too. |
| Peers store the disk version with each epoch | Not built. It needs new fields, which the previous release does not answer with. |
| **The write of a new epoch advances the disk version by 1, and a confirmed write by 1,024** | One kind of proof instead of two, in the same messages. The lost boot's version precedes the next confirmation, so it proves nothing afterwards. |

A higher epoch still restarts the registration. The cost: a peer that has the epoch only from a third node is no witness.
`TestEpochOfABootBeforeTheLastConfirmationIsNoDamage` failed before the change.
