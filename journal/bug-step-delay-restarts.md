# Rolling restarts kept a realm from accepting a lasting clock step

**Found by** an independent model tester, by reading. The simulation reproduced it.

**Symptom.** All system clocks of a cut-off realm stepped by 30 minutes, and one node restarted each minute. After `clock_step_delay` the commit times were still on the old clock.

**Cause.** Each process timed the step from its own start, and the leader's count decides.

**Fix.** While a step is pending, a clock report has the sender's median and its age. A node that adopts the report, and whose own median agrees, continues that age.
Earlier builds ignore the two fields and time the step as before.

**Test.** `TestLastingStepIsAcceptedDuringRollingRestarts` in the simulation fails without the fix.

**Cost.** About 60 bytes in each probe answer while a step is pending.

**A regression.** An independent model tester kept a step contradicted by headquarters for longer than the delay, stopped two of three nodes for over 45 s, and
started one. It adopted the elapsed delay without the linked realm's sample, which a node sent only on request, and accepted the step: commit times went a year ahead.
A report with an elapsed delay now always has the samples. `TestReturningNodeAcceptsNoStepThatALinkedRealmContradicts` fails without that.
