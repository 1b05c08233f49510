# A directory output never crossed a link that kept dropping

**Found by** an independent model tester (reports).

**Symptom.** Connections of 300 kB each carried 6 MB for an output of 600 kB, without a result.

**Cause.** A chunk of 512 KiB started again in each connection.

**Fix.** The node with the link keeps the prefix, and asks for the remainder. That has its own field, so the whole answer of an earlier release is told apart. The hash covers the joined chunk. The same case now takes 610 kB.

**Test.** `TestChunkCrossesConnectionsThatAreShorterThanItself`.

**Cost.** Up to 64 prefixes in memory. Each node has its own, so a link that moves between nodes repeats some bytes.
