# A KurrentDB subscription and `group list` failed on deleted events that they did not need

An independent model tester found both at a cut-off site with retention.

A subscription first searched backward for its last matching event, also when it had a checkpoint. If retention had deleted that event, it got `events_deleted` for the whole cut.
It now takes the head of the merged order in that case. An empty read of `$ce-` or `$et-` made the same search to choose between an empty answer and "not found"; a deleted candidate now means an empty answer.

`group list` failed as a whole if the pending events of one group were deleted. That is now the error of that group's member.

`TestReadsFromTheEndNeedNoDeletedEvent` and `TestListReportsDeletedPendingEventsAsTheErrorOfAMember` failed before. The fixes cost nothing otherwise.
