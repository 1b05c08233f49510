# `site cancel` made a running site count as new

**Found by** an independent model tester (enrollment).

**Symptom.** At a site that the previous release had enrolled, a later node refused every append until a fourth had joined.

**Cause.** The cancellation set the initial node count if the record had none, and new nodes received it.

**Fix.** Without a count, the cancellation only lowers that of the nodes which already have one. Doing nothing would strand a new site whose record a restore has lost.

**Test.** `TestCancellationDoesNotMakeARunningSiteAwaitNodes`.

**Cost.** One more field in the record of a site.
