# The retry of a skipping append reported a later version

**Found by** an independent model tester of the core.

**Symptom.** A checked stream had its current version in the result, not the original one.

**Cause.** Only the ordinary retry looked that version up. The model of the tests had the same mistake.

**Fix.** Both use `findVersionAt`.

**Test.** `TestRetryOfASkippingAppendReportsTheOriginalVersionOfACheckedStream`, and the corrected model.

**Cost.** One index lookup per checked stream of such a retry.
