# The Go client stayed on a follower with a full disk

**Found by** an independent model tester of the core.

**Symptom.** A client that could not use the leader failed every append, although its other endpoint accepted them.

**Cause.** It left a ready node only for the leader.

**Fix.** It also leaves a follower that reports a problem for any usable node.

**Test.** `TestClientThatMayNotUseTheLeaderLeavesAFullFollower`.

**Cost.** None.
