# A late event directly after a job change was missed

An independent model tester suspected it from the code, and a test that forces the order showed it. It was not seen on real processes.

**Cause.** The search for late events reads the log to its end, which can be beyond the fold of that round. If a change there added a source whose prefix another job had already,
the search matched the following events against the old jobs and advanced its position past them. The built partitions of the changed job stayed without those events.

**Fix.** If a page ends beyond the fold, the search reads the last event of the catalog. If that is beyond the fold too, a later round reads the page again.

**Test.** `TestLateEventDirectlyAfterAJobChangeRebuildsThePartitionsOfItsNewSource`.

**Cost.** One read per such page.
