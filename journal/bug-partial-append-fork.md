# A lossless restore was reported as a fork

**Found by** an independent model tester.

**Symptom.** A site lost its disks during a catch-up, and was restored from a backup of its mirror. Headquarters reported a fork at a position that no reader had seen.

**Cause.** A block ended within an append, so every node had events after the watermark that could never be committed. Nodes discard events only if a watermark contradicts them.

**Fix.** Reports name append boundaries, so no watermark can count on an incomplete append directly after the last one. A node whose conflict involves only such events discards them.
So does one that has no append boundary where a peer reports one. It then avoids the peers with such events for 5 s, and a conflict with them is no fork.

The first version had only the rule for transfers. It passed in the simulation and failed on real processes: a follower's open transfer
compares hashes only when its source has as many events. A longer uplink latency shows that in the simulation too.

**Test.** `TestPartialAppendBeyondTheWatermarkIsNoFork` in the simulation.

**Cost.** A true fork can take one more transfer to report.
