# `retire --undo` did not rebuild the reports that lack the site

Found by an independent model tester.

**Cause.** A pattern such as `@site-*/` does not match a retired realm. A report that was built meanwhile had that site neither as an input nor as an omitted one, so nothing rebuilt it after an undo.

**Fix.** The scheduler records the position of each retirement in `scheduler/retirements`. After an undo it lists the partitions of the jobs with a realm pattern, 256 per round.
It marks as stale each later instance, and each live run, that lacks an input of that realm. Then it removes the realm from the record, so a new leader repeats only an unfinished scan.
Earlier releases skip that stream, and the folded state does not change.

**Rejected without being built.**

- Matching a retired realm and omitting its inputs: its invalid instances would fail reports, and every report would keep one of the 8,192 watches for ever.
- Reading the retirement's position from `scheduler/relayed` at the undo: retention keeps only its first and last event.
- A scan without a position: it would also rebuild the reports from before the site existed.

**Tests.** `TestReportThatWasBuiltDuringARetirementIsRebuiltAfterItsUndo` and `TestUndoOfARetirementWithoutALeaderRebuildsEveryReport`.

**Cost.** An undo rebuilds those reports and their consumers. If the input is required, they stay tainted until the site has built it.
A want that precedes the scan, which starts at the next poll, can still get the earlier instance. An undo under an earlier release starts no scan.
