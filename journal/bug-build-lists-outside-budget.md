# Build lists and run logs were outside the memory budget

**Found by.** A model that reviewed the read budget.

**Symptom.** By reading: each client that did not read a list of up to 8 MiB, or a log, kept it in memory without a limit. It was not tried
on a node.

**Cause.** Only pages of events and outputs were charged.

**Fix.** Lists, and logs above 16 KiB, reserve a page before they are read, and hold their encoded size until they are sent. So their
readers can be evicted.

**Test.** `TestUnreadListsAndLogsCountAgainstTheReadBudget`.

**Cost.** A node answers eight such queries at a time, and they wait while stalled readers fill the budget. A long log is read twice.
Backups, which only an admin can request, remain outside the budget.
