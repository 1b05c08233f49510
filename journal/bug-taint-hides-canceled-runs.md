# The preview of a taint said "0 partitions", and the taint killed three runs

**Found by** an independent model tester (console).

**Symptom.** Neither the preview nor the result named the runs that build or read the partitions. The result at headquarters also did not say that it lists one realm.

**Cause.** Both listed only instances.

**Fix.** Both have `canceled_runs`. The result finds them by the taint's ID in each run's outcome. They are not in the taint's own steps, which a relay of the previous release would pass on without redaction. The console names the realm of the list.

**Test.** `TestPreviewAndResultOfATaintNameTheRunsThatItCancels`, and `TestConfirmationsNameTheRunsAndWantsThatTheyEnd` in the browser.

**Cost.** A preview lists the live runs of each realm that has a tainted partition. A result takes one more read.
