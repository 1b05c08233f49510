# Small steps of the clock made a want expire early

**Found by** a model that read the manual.

**Symptom.** Five steps forward of 9 s each ended a TTL of a minute after 33 s.

**Cause.** The scheduler recorded only steps of over 10 s, because the realm clock follows smaller ones at once.

**Fix.** While a want is open, it records each step forward of over 1 s, and the deadlines move with it. The event is one that every release applies. A step while no scheduler runs is still indistinguishable from elapsed time, and an outage must count toward a TTL.

**Test.** `TestSmallStepsForwardDoNotCountTowardATTL`.

**Cost.** One event per such step. A process that stalls between its readings of the two clocks lengthens the open deadlines by that stall.
