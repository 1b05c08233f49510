# Later changes of leader deleted the only copy of a lost append

**Found by** a review of the manual.

**Symptom.** A node kept 32 `uncommitted` sets. After a rollback beyond the fault bound, the oldest could be the only copy of an acknowledged append.

**Cause.** The bound assumed that such sets are worthless, which [no node can know](undecidable-restarts.md).

**Fix.** A set is deleted only when the log has its appends, or by an operator.

**Test.** `TestLaterUncommittedSetsDoNotEvictEarlierOnes` failed before.

**Cost.** One file for each change of leader that overwrites appends which no client repeats. Each start compares them with the log once.
