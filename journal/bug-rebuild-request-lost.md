# A cut-off site missed a `job rebuild`

Found by an independent model tester. If the job was applied again with another code version before the site returned, the site kept its faulty output.

**Cause.** The request is a flag of one definition, and a site imports only the latest. A new definition also ended a local scan that was in progress.

**Fix.** The import looks for a request in the definitions that it skips, and a request lasts until its scan is complete.

**Test.** `TestRebuildRequestOutlastsALaterDefinition`. **Cost.** Such a site rebuilds with the latest version, also what it had built with the requested one.
