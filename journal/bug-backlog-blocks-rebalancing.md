# A slow backlog stopped all rebalancing

**Found by** an independent model tester of limits.

**Symptom.** An added node got no segment while one site drained over a slow link.

**Cause.** Any backlog disabled rebalancing.

**Fix.** A backlog does so only while transfers use a tenth of a core on some node. Otherwise only its own mirror stays in place.

**Test.** `TestOnlyABacklogThatKeepsANodeBusyDelaysRebalancing`.

**Cost.** None measured.
