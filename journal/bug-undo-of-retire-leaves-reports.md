# `retire --undo` does not rebuild the reports that lack the site

Found by an independent model tester. Open.

A pattern such as `@site-*/` does not match a retired realm. A report that is built or rebuilt meanwhile has that site neither as an input nor as an omitted one, so nothing rebuilds it after an undo.

No fix was attempted. Matching the realm again changes the documented meaning of a pattern, and would make its invalid instances fail reports that are now rebuilt without them.
A taint of the reports repairs them. `TestKnownIssueReportThatWasBuiltDuringARetirementIsRebuiltAfterItsUndo` shows it.
