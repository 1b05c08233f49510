# Half-connected nodes stopped shipping and forwarding

The lasting faults of the fault suite found the first two, and an independent model tester the others. In each, a majority was healthy and the status said `connected`.

## A forwarded append waited 30 s for a node that heard no peer

That node still sent its reports, so the session stayed open. The unanswered calls then filled the Go client's window, and it sent nothing more.
A call to a peer now ends with `outcome_unknown` 3 s after its link has ceased to be a route. Ending it when the peer lists this node as unreachable would be faster,
but would end every call of a node that can only open connections and not accept them.

## Nodes that heard no peer were chosen as sources

They dialed links of their own, so they had the longest copies. The healthy link node tried two of them in turn, for the whole fault.
A peer that does not hear this node is now the last choice, after the link.

## A node that lost large messages stopped a placed mirror

The earlier fix covered only mirrors that are not placed. The planner blamed the two healthy followers of a faulty primary, and a transfer through the link's node had no timeout.

Two designs were worked out and dropped. Blaming the primary after three followers have failed does not move the link. A timeout on the watermark cannot tell this fault from one large block on a slow uplink.
Instead, a node pads one report a second to 2,000 bytes. A path that loses large packets then loses the reports, and every rule for unreachable peers applies.
A node that a majority does not hear is not eligible for a link. One that hears no majority accepts none, and dials with a low serial, so that it displaces no working link.
It first counted as having no quorum. A tester showed that its link then refused all forwarded appends, even as the only route.
The padding first had 9,000 bytes. A promotion test, whose learner passes writes of up to 8 KiB, then showed that this cut off a node that could still copy small events.

## A node with a hung disk kept the link

Only a pending write of the WAL showed a stalled disk. A realm that commits only watermarks has none once its receiver hangs. A write or sync of a mirror that takes 5 s now counts too.
The first version timed only the append, but a live tail is written by the sync.

## Tests

`TestPeerThatDoesNotHearThisNodeIsItsLastSource`, `TestNodeNeedsToExchangeReportsWithAMajority`, `TestPaddedGossipExceedsAnEthernetFrameAndDecodesUnchanged` and `TestNodeWhoseMirrorWriteHangsIsNotEligible`.
The lasting faults `inbound_partition` and `lost_large_messages` failed before on real processes, and so did the tester's scripts.

## Cost

2 kB/s from each node to each peer, none of it on an uplink. A realm in which every peer connection loses large packets no longer ships small events either.

The change shifted the timing of `TestAMajorityOfSalvagesHasEveryAcknowledgedAppend`, which then failed. It counted an append only among a node's uncommitted entries, and not in its
committed log, so it also failed on 17 of 200 seeds without the change. It now counts both on ten seeds, and still requires a seed on which a majority has the append only uncommitted.

## The only route ended at a half-connected node

A model tester swapped the ends: a site reached only one node of headquarters, and that node reached only the leader. It refused the link, because it saw an eligible peer. The first release accepted it.

**Fix** (`plan/fallback.go`). A realm dials only while it needs a link, so the accepting node can tell by itself that the others were tried, and no message changes.
A node that lacks only the reports of a majority, and exchanges reports with an eligible peer, accepts a realm that has dialed it for 4 s. It keeps that link, and asks every 30 s
for a move to any other node, which every release understands. It cannot see a majority for a watermark, so an eligible node no longer leaves the proposals to it.

Accepting at once was rejected by reasoning: two such nodes that do not see each other would pass the link back and forth without a pause.
The first version also kept the links from before the fault, and failed `TestLinkLeavesAFollowerThatCannotCommitWhatItReceives`. They close as before, so that every node of the site dials.

**Tests.** `TestSiteLinksToAHalfConnectedNodeUntilItReachesAnother` failed before on real processes. `fallback_test.go` covers the nodes that must still refuse.

**Cost.** The link is down for 4 s plus one rotation through the addresses. While the fault lasts, the site dials all its addresses every 30 s. A watermark can be proposed twice.

A second model tester found two gaps in that fix, on real processes.

| Gap | Cause | Fix | Test |
| --- | --- | --- | --- |
| A placed mirror got nothing over that link, which showed as healthy. | Only the leader reached the link's node, and a node outside the copyset could become the primary only for a large backlog. | It also can if no node of the copyset reaches the link. | `TestPlacedMirrorAdvancesOverALinkAtAHalfConnectedNode` |
| One unwritable mirror file cut off another site that reached only that node. | The error counted as a stalled disk. | Such a node is a fallback node too. | `TestNodeWithOneUnwritableMirrorAcceptsTheOnlyLinkOfASite` |

A move makes only the carrying node of the site dial, so the link stays at the fallback node even if another node of the site regains a better route. It ships there.
If one mirror is unwritable on all nodes, they become eligible in turn, and the links of other sites keep moving: 20 times in 60 s in that tester's run. That is unchanged.
