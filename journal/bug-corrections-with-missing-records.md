# Corrections that are late or incomplete

**Open.** These were found by reading, and then reproduced in virtual time in `internal/orchestrator/known_corrections_test.go`. No fix was built.

- **Deleted early ticks.** A retraction reads the ticks from the schedule's stream, and the requests from the outbox. During a cut it stops at a deleted event, so earlier inputs stay built.
  The tests keep two events of each stream, and show no failure if all are kept. Deriving the ticks from the schedule has no bound for an error of a year, and cannot supply the requests' IDs.
- **`build_failed` after a step back of the clock.** Commit times never decrease, so each failure seems recent until the clock passes them. A fix needs the clock's time in the event.
- **A want directly after `retire --undo`.** The scheduler reads the retirements at its next poll, and no want waits for the scan. The instance is rebuilt afterwards.
  A fix needs a status read before each want is satisfied, also in the fold, which decides the wants of a successful run.
