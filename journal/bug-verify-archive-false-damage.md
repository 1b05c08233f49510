# `verify --archive` reported an intact archive as damaged

- **Found by** an independent model tester, on real processes.
- **Symptom.** With two histories in the archive and headquarters running, the command failed on a missing temporary object.
- **Cause.** It listed all restore points first. While it read the first history, the running realm replaced and deleted the pieces of the second.
- **Fix.** Each history is verified from the point that is its latest when its turn comes. Its pieces are read first, as before.
- **Test.** `TestHistoryIsIntactAfterItsListedPointWasReplaced`, which also shows that the listed point fails. The tester's script passes.
- **Cost.** One more listing and manifest per history.
