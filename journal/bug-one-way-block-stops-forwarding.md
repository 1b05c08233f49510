# A node forwards nothing while the node with the link does not hear it

**Found by** an independent model tester, who traced one stalled node in a recorded run. With only the direction from a follower to the link's node blocked,
all 19 forwarded appends through that follower timed out, while it was ready.

**Cause.** The follower still received the other node's reports, and took them for a working route. Those reports list it as unreachable, which routing ignored.

**Fix.** Such a node passes the append to a peer that exchanges reports with both, as it did when it knew no route. An append that is already under way
ends with `outcome_unknown` 3 s after the report. Without such a peer, the direct route is still tried.

**Test.** `TestNodeForwardsAlthoughTheNodeWithTheLinkDoesNotHearIt` in the fault suite fails without the fix. The tester's script passes.

**Cost.** One more hop while the fault lasts.
