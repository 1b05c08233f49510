# A report that lacked a new site stayed built

**Found by** the manual's known issues.

**Symptom.** After a site was added, a want for an earlier `@site-*` report had no flag, although a build from scratch would read that site.

**Cause.** The evaluator compared a run's inputs with the pattern only for realms whose retirement was undone.

**Fix.** It also compares them for each mirrored realm of which the run has no input. The report is then `stale` in the way of another job version: it stays in use, and nothing rebuilds it.
A rebuild was rejected without being built: each new site would rebuild every report ever made, and be asked for days before it existed.

**Tests.** `TestReportThatPrecedesANewSiteIsStale`, which was a known issue, and `TestPatternThatAJobGainsWithinOneVersionMakesNoInstanceStale`.

**Cost.** Earlier reports stay `stale` until they are tainted. A client's want over a pattern waits for the next poll of the mirrored realms, at most 250 ms.
