# A large input in transit stopped a cut-off site

**Found by** a model, in the known limits of the manual.

**Symptom.** The record of a new model arrived, its chunks did not, and every run waited for the whole cut.

**Cause.** Runs read only the latest instance.

**Fix.** See [held-instances](held-instances.md).

**Test.** `TestCutOffSiteBuildsFromTheLatestInstanceWhoseChunksItHolds`, and two for failures and taints.

**Cost.** Each such result is `stale`, and keeps one want open until it is rebuilt.
