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

## Still open

A tester showed that a member which is stopped during a second restore, from a newer backup than the first, still gets the range after the group's last record, which is too short.
A join does not name the history in which its application has last read, and the restored realm has no trace of the one in between. No fix was attempted yet; it needs that history as a parameter of the join.
`TestKnownIssueMemberThatJoinsAfterASecondRestoreLearnsAllLostEvents` shows it.
