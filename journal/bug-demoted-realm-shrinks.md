# A demoted headquarters with retention answered without its events

**Found by** an independent model tester (core).

**Symptom.** After a planned switch, linearizable reads at the old address gave `not_found` and earlier values, until the logs were fetched again.

**Cause.** A realm that has deleted events drops all logs when it becomes the standby, and kept no record of their ends.

**Fix.** From format version 4 on, the demotion records the shared end of each dropped log. The guard of a mirror that restarts after a fork now also covers those.

**Test.** `TestDemotedRealmIsUnavailableUntilItHasItsDroppedEventsAgain`.

**Cost.** If a site never sends the new headquarters what only the old one had, the standby serves it only to stale reads.
