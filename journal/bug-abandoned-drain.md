# An abandoned removal later stopped every placed mirror

**Found by** an independent model tester.

**Symptom.** `member remove` failed while two of five nodes were down, and was not repeated. The member stayed `draining`. When two other nodes
failed later, headquarters had a majority but mirrored nothing.

**Cause.** A drain outlives its request, so that a long one can finish, and the planner never chose a draining member. That left two nodes for a copyset of three.

**Fix.** The leader ends the drain of a usable member whenever fewer than three others are usable. A waiting removal is then refused with that reason.
Ending the drain with its request was rejected: the planner would move segments back between two requests.

**Test.** `TestPlacedMirrorsAdvanceWithADrainedMemberAndTwoFailures` in the simulation.

**Cost.** Such an outage cancels a drain, and the operator repeats the command.
