# After a restore to before another, a lagging mirror hid its partitions

**Found by** a model, in the known limits of the manual.

**Symptom.** Whenever the mirror lagged, its partitions counted as unbuilt.

**Cause.** The import cursor named a lost event. Only a complete mirror showed that it was lost, and nothing remembered that.

**Fix.** The scheduler records the cursor again, with a count of histories from which every release draws that conclusion.

**Test.** `TestLaggingMirrorIsReadAfterARestoreToBeforeAnother`, which was a known issue.

**Cost.** One event. The partitions stay hidden until the mirror has been complete once.
