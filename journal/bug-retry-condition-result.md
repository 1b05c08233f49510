# A retry reported the current version of its condition

**Found by.** An independent model tester.

**Symptom.** An append with a condition on another stream was repeated after that stream had grown. The duplicate result had the new
version, so the writer could skip events that it had not read.

**Cause.** `classifyOverlap` filled a part without events from the current head.

**Fix.** The result is the stream's version at the position of the original events, from the index or from the batch being applied.

**Test.** `TestRetryReportsTheVersionsThatItsConditionsChecked`, at every batch boundary. The reference models of `TestMachineMatchesModel`
and of the simulation had the same mistake and now check the rule.

**Cost.** One index lookup for each condition of a duplicate, on the proposing node.
