# A survivor that was fetching a snapshot reported none of its entries

An independent model tester (core) suspected it by reading, and a test confirmed it. The survivor still reported its term, so `recover` could choose it and drop the appends in its WAL.

**Cause.** `ListUnappliedEntries` returned nothing during any task or pending snapshot. The first guess was to withhold the term too, but a snapshot changes neither the Raft log nor the state until it is installed.

**Fix.** It returns nothing only while entries are being applied, which the salvage awaits.

**Test.** `TestNodeThatIsFetchingASnapshotListsItsUnappliedEntries`.

**Cost.** None.
