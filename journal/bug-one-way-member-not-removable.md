# A member that could send but not receive was not removable

An independent model tester found it. `member remove` failed with "a node is still committing watermarks".

**Cause.** The removal waited until every report confirmed its announcement. That node's reports arrived, but it never got the announcement.

**Fix.** Reports without a quorum are ignored. Such a node chooses no watermark, and its earlier choices are covered like those of an unreachable node.

**Test.** `TestChangeOfVotersDoesNotWaitForANodeWithoutAQuorum` failed before. It has no cost.
