# A lossless restore was reported as a fork

**Found by** an independent model tester.

**Symptom.** A site lost its disks during a catch-up, and was restored from a backup of its mirror. Headquarters reported a fork at a position that no reader had seen.

**Cause.** A block ended within an append, so every node had events after the watermark that could never be committed. Nodes discard events only if a watermark contradicts them.

**Fix.** Reports name append boundaries, so no watermark can count on an incomplete append directly after the last one. A node whose conflict involves only such events discards them.
A receiver then avoids its peers for 5 s, because it would otherwise copy the same events back. No new generation is needed.

**Test.** `TestPartialAppendBeyondTheWatermarkIsNoFork` in the simulation.

**Cost.** A true fork can take one more transfer to report.
