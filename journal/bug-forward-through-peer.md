# One broken connection stopped a node's forwarding

**Found by** an independent model tester.

**Symptom.** A ready follower that did not reach the node with a site's link answered `owner_unreachable` to all 40 appends for that site.

**Cause.** A node knows links only from the reports of the peers that it reaches, and took a missing report for a missing link.

**Fix.** Without a route, it passes the append to the peer that hears from the most members that it does not. That peer chooses the link and passes it on no further.

**Test.** `TestNodeThatDoesNotSeeTheLinkForwardsThroughAPeer`, on real processes.

**Cost.** One more hop in that case. The node's status still shows the link as down.
