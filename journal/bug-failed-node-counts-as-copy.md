# A node that still sent reports counted as a copy

An independent model tester found it. Two nodes of a copyset received nothing from their peers for 60 s. They kept their segments, the status showed none as under-replicated,
and a kill of the third node made the mirror unreadable. A node with a stalled disk counted likewise.

**Cause.** The presence of a report was the only test.

**Fix.** `View.IsImpaired` also covers a node without a quorum, and one that is ineligible although it has space and has caught up. The status counts its segments at once.
They move after 30 s, unless the node has a quorum and applies entries, however slowly. Such a failed node is no longer chosen as a replacement.

**Wrong guess:** that was all. The script still failed. A replacement had to reach both other nodes of the copyset, so two such nodes kept each other in it, and the mirror stopped.
Unusable nodes are now left out of that test. The new nodes also had to stop copying from a peer that does not hear them, which `ChooseSource` now does.

**Tests.** `TestSegmentLeavesAFailedNodeThatStillSendsReports`, and in the simulation `TestSegmentsLeaveAFailedNodeThatStillSendsReports` and
`TestPlacedMirrorLeavesTwoNodesThatReceiveNothing`. All failed before. The tester's script passes.

**Cost.** A node that needs over 30 s from its stop to its confirmation loses segments that it used to keep. A node that lags by 2 s shows as under-replicated; the alert waits 30 minutes.

## Fewer than three running members

With three voters and storage nodes, two running voters accept appends, but placed mirrors stop. That is left as it is. The only way to continue is to make events readable
on two nodes, and readable events must survive the loss of any two. It takes the failure of at least half of the members, and the events wait at their sites.
`TestPlacedMirrorsWaitForAThirdRunningMember` checks the stop and the recovery.
