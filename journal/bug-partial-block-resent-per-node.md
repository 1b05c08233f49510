# A block crossed a flapping uplink once per node

**Found by** an independent model tester (limits).

**Symptom.** With a link that was reset every 2.5 s, an event of 300 kB took 1.27 MB and 30 s.

**Cause.** The [partial block](partial-blocks.md) stayed at the node that had received it, and each new link ended at another node.

**Fix.** A node reports the length and position of its partial block, and the next receiver takes the longest from its peer. The peer gives it up, so an outdated one cannot displace newer ones twice.
The case now takes 310 kB and 8 s. Dialing the last address first was rejected: attempts during the cut rotate it anyway, and each node of a site dials by itself.

**Test.** `TestNextReceiverContinuesTheLongestPartialBlock`.

**Cost.** Two fields of a report, which earlier nodes skip, and a connection between nodes after such an interruption. An unresponsive holder delays the transfer by 0.5 s.
