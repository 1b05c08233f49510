# The check of hidden ancestors stopped all wants of a site

Found by an independent model tester, as a regression of the reports of hidden ancestors. A job read 500 partitions of headquarters, each built from the same 720 of the site.
While any job had late events, no want of that site ended.

**Cause.** The lineage check read and charged every ancestor again for each hidden input: 360,000 reads at 1,000 per round, or 40 s. Each taint restarted it.

**Fix.** The check keeps its result for each ancestor, and charges a read per 100 ancestors of a report.

**Test.** `TestSharedHiddenAncestorsAreReadOncePerLineageCheck` counted 2,460 reads of 60 ancestors before the fix, and allows 240.

**Not changed.** Each report still lists all ancestors. The tester measured 62 MB in the outbox for 1,000 such partitions (`TestKnownIssueReportsListASharedHiddenAncestorOnce`).
A report could refer to an earlier one instead, but a site of 2644ca7 would ignore the reference and lose its protection.
The checkpoint of a mirror keeps every message and output (`TestKnownIssueRetentionFreesOldMessagesAndReplacedOutputsOfAFilteredCopy`). Its policy sees only the name of a stream, so it cannot tell
an imported message from a pending one, or a replaced output from one that a cut-off site needs. No fix was attempted for either.
