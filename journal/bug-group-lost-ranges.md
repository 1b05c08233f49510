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

## Still open: the loss of another realm

A tester showed that a stopped member is not told about a site's fork once another member has reset the group. The history of a join is that of the group's realm, and the reset removes the only other trace.
No fix was built. The group would have to keep the ranges of past resets, which earlier members drop from their snapshots, and a join would have to name the last reset that it knows.
Tokens from `LoadTokens` are checked against every realm. `TestKnownIssueStoppedMemberLearnsTheLossOfAnotherRealmAfterAReset` shows it.
