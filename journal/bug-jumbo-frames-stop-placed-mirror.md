# A node that lost only jumbo frames stopped a placed mirror

An independent model tester gave the lead. With an MTU of 4,000 bytes on the peer links of the link's node or the primary, one event of 64 KiB stopped the mirror for the 60 s observed, in 4 of 4 runs on real processes.
The simulation did not show a lasting stop.

**Cause.** [Reports of 2,000 bytes](bug-half-connected-nodes-stop-shipping.md) passed, so the node kept its roles. Reports of 9,000 bytes had been undone, because they cut off a node that could still copy small events.

**Fix** (`plan.Padder`). Every node pads to 9,000 bytes for 15 s once a placed mirror with pending events has not advanced for 5 s, and again each minute of that stall. The rules for unreachable peers then move the link and the copyset.

**Tests.** `TestPlacedMirrorLeavesALinkNodeThatLosesJumboFrames`. In 20 runs of its scenario, the mirror advanced after 8 to 9 s. `padding_test.go` covers the timing.

**Cost.** 9 kB/s to each peer during that time. If all peer links lose jumbo frames, shipping and forwarding of small events pause for those 15 s.

**Limits, by reading.** The node counts as healthy again afterwards, so the stall can recur if it regains a role.
`TestKnownIssuePathThatLosesOnlyJumboFramesDelaysNoPlacedMirror` shows the wait before each detection, in simulated time. Padding at once would remove it, and bring back the fault for which that was undone.

**Wrong guess.** A leader with the fault sees no reports during the padding, so it seemed that it could stop a mirror whose copyset includes it. On real processes it did not:
the mirror advanced after 2 s in 4 runs, and after 21 to 22 s in 3 runs in which the node of the first link had become the leader.
