# A named consumer skipped the streams of a grant that it lacked for one run

An independent model tester found it. A read grant was missing for one run, and the consumer then had versions 0 and 2 of a stream, but never 1.

A replay omits what its user cannot read, and the cursor passed those events. Groups already guarded against that.
A save now records the user's read prefixes. A start or a save by a user who lacks one of them, as far as the consumer selects it, gets `permission_denied`.

The first version took an absent list for "everything". A node of the first release reports none, so the upgrade would have stopped every consumer of a limited user. Those saves now record nothing.

`TestConsumerPassesNoEventThatItsUserCanNoLongerRead` in `client` failed before.

Cost: after a deliberate removal of a grant, the consumer needs a new name.

## A grant that is missing briefly

A quiet follower saves nothing, as a tester showed, so one of a limited user also checks every 5 s (`TestQuietFollowerStopsWhenItsUserLosesASelectedGrant`).
A grant that was removed and restored between two checks still went unnoticed, by groups too. So did one that a single node lacked, because the status and the pages can come from different nodes.

The check is now part of the read. A request lists the prefixes that it relies on, and the node compares them with the principal by which it filters that page, plan or block group.
A reload that changes the grants already ended each call, so the resumed one is refused. A consumer that receives an event of a new grant adds it to the list, and reads that page again.
The periodic checks remain for nodes that ignore the list. An HTTP poll needed no change, because it has one principal for its check and its reads.

Reporting the grants in each page was the alternative. It needs a field in pages, plans and block groups, and a comparison in each reader.

`TestReaderPassesNoEventOfAGrantThatIsMissingBetweenTwoStatusRequests` in `test/security` failed before. Cost: the prefixes in each request, and one comparison per event and grant for a limited user.

## A member with wider grants

Such a member also received the streams that the group's first member could not read, so the group got a part of those. Three changes that ignore the user are each worse:

- Omitting them. A group whose only user is granted a new site receives that site, and would then skip it for good without an error.
- Refusing that member. The same group would stop.
- Widening the group. One run by an administrator would lock out all other members.

The status now names the calling user, and a group records the users that joined with no wider grants, with all grants that they have had since. Any other user is refused at its first event outside those.
Omitting that event was rejected, because a program that moves to a wider user on purpose would miss the new streams without an error. A refusal at the join would also stop a user whose extra grants select no event.

`TestMemberWithWiderGrantsReceivesOnlyTheStreamsOfItsGroup` in `test/security` failed before. A group that an earlier member has created, or has written a snapshot of, has no users and behaves as before.

A tester then showed a regression: an HTTP member that repeated its refused poll renewed its lease, and kept its shards. That poll now removes the member.

Cost: an administrator cannot drain the group of a limited user unless the filter excludes the other streams.

## A new grant that only some users of a group have

Those users received its streams and the others passed them. So did a group's only user during a run without that grant.
Requiring the new grant of every member was first rejected: it would end the members of any node that has not reloaded its users file yet, so each new site would stop a correctly configured group.

A reader now stops before its first event outside the recorded grants, records the narrowest known prefix of that stream, and reads again. From then on every join, report and read needs that prefix.
For 5 minutes its lack is `unavailable`, so a follower waits for its node while others take its shards.

Recording a grant as soon as a user has it was simpler, but an unrelated grant of one user would then lock out the others of a group that filters only by type.

`TestGroupPassesNoEventOfANewGrantThatOnlySomeOfItsUsersHave` in `test/security` and the three tests of `internal/consumergroup/added_grants_test.go` failed before.

A tester then showed that a running member without the grant kept reading while its reports were refused, and saved that progress once it had the grant.
The record now starts a new epoch in every shard, which invalidates earlier progress and receipts, and a refused member stops its read. `TestRunningMemberSavesNoProgressPastTheEventsOfAGrantThatItGetsLate` failed before.

Cost: one record and one new assignment per added prefix, which repeats the unsaved events of the other members. After the removal of such a grant, the group stops until a reset.
Events that a member passes before the group has recorded the grant are not delivered, like those from before the grant. Earlier members ignore the record.

## Tokens that the application stores

An epoch does not invalidate the tokens of `LoadTokens`. Until its next report, up to 1 s after the record, a member without the grant delivered pages whose `Page.Tokens` were past the events of that grant.
This was found by reading the previous fix. Such a member now loads the group's state between the read of a page and its delivery, and drops the page if the group has added a grant.
Waiting for the next report would have needed no request, but would have limited a member to one page a second.

`TestStoredTokensPassNoEventOfARecordedGrant` failed before. Cost: one or two stream reads per page, only with `LoadTokens` in a group whose grants do not cover its filter.
