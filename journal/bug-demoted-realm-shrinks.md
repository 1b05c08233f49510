# A demoted headquarters with retention answered without its events

**Found by** an independent model tester (core).

**Symptom.** After a planned switch, linearizable reads at the old address gave `not_found` and earlier values, until the logs were fetched again.

**Cause.** A realm that has deleted events drops all logs when it becomes the standby, and kept no record of their ends.

**Fix.** From format version 4 on, the demotion records the shared end of each dropped log. The guard of a mirror that restarts after a fork now also covers those.

**Test.** `TestDemotedRealmIsUnavailableUntilItHasItsDroppedEventsAgain`.

**The first fix was incomplete.** A tester showed that a mirror which the promotion or a later restore had really shortened stayed `unavailable`. The guard now ends at what the primary offers, or with a resolved fork.

**Cost.** Without a link to the primary, such a mirror is served only to stale reads.
