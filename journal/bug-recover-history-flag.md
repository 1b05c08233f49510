# `recover` named a flag that it lacked

An independent model tester (operator tools) found it. After a rehearsal with the same archive, only `--ignore-archive` worked, which kept 20 of 100 events.

**Cause.** `api.RecoverRequest` had no history.

**Fix.** It has `archive_history`, and the command `--history`.

**Tests.** `TestRecoveryUsesTheChosenHistoryOfTheArchive`.

**Cost.** None.
