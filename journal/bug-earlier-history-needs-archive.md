# A cut-off site refused a valid append with an earlier history

**Found by.** An independent model tester.

**Symptom.** A site was restored without loss, and later deleted the events up to that restore. While it was cut off, an append with a
current version and its earlier `expected_history` got `events_deleted`.

**Cause.** The check asks for the stream's head at the end of that history. Below the floor, that used the archive's index.

**Fix.** The checkpoint answers if the stream's last deleted event is at or before that position, which holds whenever the expected version
is current and was kept.

**Test.** `TestHeadBelowTheFloorNeedsNoArchiveAfterTheLastDeletedEvent`.

**Cost.** None. An outdated version still needs the archive to tell which refusal applies.
