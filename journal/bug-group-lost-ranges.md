# A consumer group reported too much as lost, or too little

An independent model tester found both, with a read model that follows the manual: discard the reported range, then `reset --to saved`.

## A running member was told "from position 1"

After any restore of the group's realm, the model discarded all events of that realm, and the reset then resumed at the saved tokens. It ended with 0 of 10 events.
The refusal for a member that had joined in another history had a constant range.

It now asks the node where the two histories part. The position after the group's last record would have been simpler, but is wrong for the second member, once the first has reset the group.
After a second restore the node does not know the member's history. A first fallback to the last record was too short if that restore used a newer backup, as a tester showed,
so the range then starts at 1 and the advice is `--to start`. `TestRunningMemberLosesOnlyTheEventsThatARestoreHasLost` failed before.

## A reset passed the losses of realms that nobody was told about

A refusal has one range, but the reset rewound every lost point. After forks of two sites, the model had 15 events for 12.

A reset that would pass the losses of several realms is now refused with all ranges, until its target names those realms.
Rewinding one realm per reset needs no new syntax, but the members of different shards are told different realms, and the reset could select one that nobody has seen yet.
`TestResetPassesTheLossesOfSeveralRealmsOnlyIfItNamesThem` failed before.

## Cost

A program that resets by itself must handle that refusal. Two helpers of the fault tests do so now.

## A member that was stopped during a second restore

A tester showed that such a member, after a restore from a newer backup than the first, got the range after the group's last record, which is too short.
The restored realm has no trace of the history in between, so only the application can name it. A named consumer had the same gap.

A join now returns its history, and a join of an existing group checks the `history` that it is given, which it used to ignore. A consumer checks `History` in the same way.
An unknown history gives the range from 1. This also tells a stopped member about a single restore after another member has reset the group.
`TestMemberAndConsumerThatPassTheirHistoryLearnAllLostEventsOfASecondRestore` failed before.

Cost: a program that always passes the same ID must pass the new one after a further restore, as a named consumer already had to.

## Still open: a join without a history

That request, and the realm's state, are the same as after a single restore. The only answer that is always right is "from position 1". It was rejected:
every ordinary restore would then make each stopped member discard all its results, which it cannot rebuild once retention has deleted events.
The refusal now states its assumption. `TestKnownIssueMemberThatJoinsAfterASecondRestoreLearnsAllLostEvents` shows it.

## The loss of another realm

A tester showed that a stopped member is not told about a site's fork once another member has reset the group. The history of a join was that of the group's realm, and the reset removed the only other trace.

A reset to any target now numbers the losses that it passes, and the group's snapshots keep the last 255. The history of a join has the last number in its low 8 bits, which are 0 for a realm's own history.
So an application still stores one value, and a join reports the next loss after it. `TestStoppedMemberLearnsTheLossOfAnotherRealmAfterAReset` failed before.

Telling a member later is safe only if the new events in that range arrive again. That needed two more changes:

- The reset rewinds every shard that is past the range's start. One without a lost event could have continued in the new history (`TestResetRepeatsTheNewEventsOfALostRangeInEveryShard`).
- Running members join again. A first design refused all of them, which would end programs that keep no history, and leave an HTTP member that resets and polls again in a loop.
  A poll now gets `404`, and only a Go member that uses its history is refused.

Deriving the value from the resolved forks needs no state, but would stop every group at each fork, whether or not it has processed a lost event.

Earlier members ignore the new fields and drop them from their snapshots, so with one of them in the group a loss can still go unreported.

Cost: a program that always passes one history must pass the new one after such a reset. A reset to the start or the end reads once for each distinct token.

## A group that was deleted after a restore

The same tester showed that a join which creates the group again ignored its history. It is now checked like any other. `TestMemberThatCreatesADeletedGroupLearnsItsLostEvents` failed before.

## A loss after a reset to the start

A tester kept the results of a second site across `--to start`, and was not told when that site then lost events that the group had not read again. The reset removed the record of what was processed.

That reset now keeps the last processed event of each other realm in the snapshots. A reader checks those that are ahead of it like the token of a shard: at its start, and before the first event of another history.
`TestLossAfterAResetToTheStartIsReported` failed before.

Cost: one more read per assignment or poll until the group has caught up. An application that did discard everything is told about such a loss too, and needs `--to saved`.

## A second loss before any progress

Found while writing that test. A reset rewound a lost point to `current`, a history that no node checks. If the site then lost earlier events too, before a member had saved progress,
the group skipped their replacements without an error. The point now gets the history that the node reports for its position. `TestSecondLossBeforeAnyProgressIsReported` failed before.

## A deletion or a restore after the reset

A deletion removed the passed losses, and the new group numbered its own from 1, so a stopped member could miss one of either. A deletion now acts as a reset to the start, and its record keeps the losses.
The processed events carry over only to a creator that passes its history, because another application must not be stopped by them.

After a restore of the group's realm, the losses of the previous history stay under its ID, and a join reports them before the realm's own range. Continuing their numbers in the new history was rejected:
an application that passes the realm's plain new ID would be told old losses again, and discard events that it never gets a second time.

`TestStoppedMemberLearnsALossThatPrecedesADeletionOfItsGroup` and `TestMemberLearnsTheLossOfASiteAcrossAResetADeletionAndARestore` failed before.

Still open: a member without a history, and a reset that the restore itself has lost. Neither the request nor the restored realm has a trace of what that member has processed.
`TestKnownIssueStoppedMemberWithoutAHistoryLearnsAPassedLoss` shows the first, and `TestKnownIssueStoppedMemberLearnsALossWhoseResetARestoreHasLost` the second.
An unknown loss number is no evidence either: the member that needs the range joined before that reset, so its number is a known one.
