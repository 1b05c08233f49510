# With one token per machine, the first node acknowledged alone

**Found by** an independent model tester (operator).

**Symptom.** After five invitations for one node each, the first node accepted appends by itself, which its disk could lose.

**Cause.** The count of invited nodes came only from the invitation that this node had used.

**Fix.** It covers every invitation that can still admit a node. A restore omits those of the nodes that it replaces, and other invitations to restore.

**Test.** `TestNewOrRestoredSiteAwaitsTheNodesOfAllItsOpenInvitations`.

**Cost.** An invitation that is repeated because its token was lost counts twice, until it expires or `site cancel`. The refusal of appends names that command.

The first fix kept that count for good, which an independent model tester (operator) found. An expiry now lowers it, but never to one node, which would bring this bug back.
`TestExpiryOfARepeatedInvitationLowersTheCountButNotToOneNode` shows both.
