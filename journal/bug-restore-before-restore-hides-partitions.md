# After a restore to before another, a lagging mirror hid its partitions

**Found by** a model, in the known limits of the manual.

**Symptom.** Whenever the mirror lagged, its partitions counted as unbuilt.

**Cause.** The import cursor named a lost event. Only a complete mirror showed that it was lost, and nothing remembered that.

**Fix.** The scheduler records the cursor again, with a count of histories from which every release draws that conclusion.

**Test.** `TestLaggingMirrorIsReadAfterARestoreToBeforeAnother`, which was a known issue.

**Cost.** One event.

**A second fix.** The partitions still stayed hidden until the mirror had been complete once, because a count and a time cannot tell an ancestor of the imported history from a sibling.
From format version 4 the cursor lists the IDs of its lineage, 17 bytes for each history. A mirror in any other history is read at once, if its origin is in contact and shows no fork.
Without that condition, a restore of the local realm that brings back an abandoned history would read tainted instances. The first fix remains for earlier cursors.
The tests are `TestIncompleteMirrorIsReadAfterARestoreToBeforeAnother` and `TestRunReadsAnIncompleteMirrorOfAHistoryThatHasLostItsInvalidations`.
