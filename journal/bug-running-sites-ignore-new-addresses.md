# Running sites missed a new standby and new nodes of headquarters

**Found by** an independent model tester (fleet).

**Symptom.** They stopped shipping at the promotion, or with the last original node, until a restart.

**Cause.** A renewal rewrote `node.yaml`, which the node had read once.

**Fix.** The shipper asks for the current addresses whenever it dials or probes.

**Test.** `TestRunningNodeFollowsHeadquartersAndSurvivesItsMistakes`.

**Cost.** The link of an enrolled node has a timer of 2 s also without a standby.
