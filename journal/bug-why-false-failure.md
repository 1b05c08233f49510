# `want why` reported a failure of a healthy want

Found by an independent model tester. At a site, a want for headquarters had a blocker of the kind `failed`, because its input was at another site.

**Cause.** The explanation resolved the partition with the asker's mirrors. Realm patterns in inputs had the same mistake.

**Fix.** An input that is not mirrored is reported as unknown, and patterns use the mirrors that the owner has declared.

**Test.** `TestExplanationOfAnotherRealmsWantReportsNoFailureForAnInputThatIsNotMirrored`. **Cost.** None.
