# A demoted headquarters with retention accepted the cursor of a lost event

**Found by** an independent model tester (core).

**Symptom.** After an unplanned promotion, a reader at the old address continued in the new history and skipped 19 of 50 events.

**Cause.** The cursors of a mirror were plain positions unless the realm was restored or had resolved a fork. A demotion that drops all logs is neither.

**Fix.** Such a standby uses the cursors of each origin, as a restored realm does.

**Test.** `TestDemotedRealmRefusesTheCursorOfADroppedEventThatWasLost`.

**Cost.** It also refuses a plain cursor in a later history of a restored site, because it cannot tell whether that restore preceded the demotion. A token resumes.
