# A full node read the streams of a mirror as of its floor

**Found by** an independent model tester, with a checker on real processes.

**Symptom.** A site had deleted a prefix of a mirror, and one node fell below its reserve. Its linearizable stream reads and listings omitted everything after the floor, without an error.

**Cause.** Such a node reads through a log that stores nothing and ends at the floor. With a checkpoint, a head and a listing used only local events and that checkpoint, so they never asked the peers.

**Fix.** Both first ask the Locator for the positions after the floor and the local end. Asking it for the whole log was rejected: a stream without a later event would need the uplink.

**Tests.** `TestFullNodeReadsTheStreamsOfAMirrorAboveItsFloor`, and `TestNodeBelowItsReserveReadsStreamsAboveTheFloorOfAMirror` in the simulation, fail without the fix.

**Cost.** On a full node, one request to a peer for each head, also for each stream of a listing.
