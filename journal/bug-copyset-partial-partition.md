# A partly cut-off node and a dead one stopped a placed mirror

**Found by** an independent model tester.

**Symptom.** One node of a copyset lost its connections to the other two, which the planner then replaced. One replacement died. Three healthy voters
accepted appends, but the mirror stood still for the 60 s that were observed.

**Cause.** The planner replaced one node at a time, by one that reaches both others. No node reached the one that stayed.

**Fix.** A node without the reports of a majority is [ineligible](bug-bad-follower-keeps-link.md), so the planner replaces it. One that has them reaches enough
nodes for a copyset. A search over all triples was written too, and removed because no test needed it.

**Test.** `TestPlacedMirrorsLeaveANodeThatReachesTooFewOthers` in the simulation.

**Cost.** None measured.
