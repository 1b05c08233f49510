# An optional previous day built earlier days without end

**Found by** an independent model tester (builds).

**Symptom.** One want for a job with `optional_inputs: ["soil/{day-1}"]` had built back to 2003 after 80 s.

**Cause.** Each omitted input got a want that started a new chain, so no limit of a chain applied. The limit of 100,000 would not have been useful either.

**Fix.** An optional input is not requested if it leads, through an offset, to an unbuilt partition of the same job that no want names. A first version requested no such input at all, and so never built an intermediate job between two days.

**Test.** `TestOptionalPredecessorIsUsedButNotRequested`.

**Cost.** A want no longer fills a gap of such days; a backfill does.

**Two further forms,** from another tester. The search examined only the first partition of a template, and missed `{weather,soil}/{day-1}`. It now examines each.
It also ended at a job that the realm does not know, such as one of headquarters with default exports. No search can see through that, so each request now carries a key for every such optional input on its path, also past an omitted one.
A partition does not request an input whose key is there. That builds one predecessor. The ancestors of a want could not serve: other sites see them redacted, so the chain would end only after one day per site.
The tests are `TestOptionalPredecessorInAListIsNotRequested` and `TestOptionalPredecessorBehindAHiddenJobIsRequestedOnce`. An owner of the previous release drops the keys.

**A regression.** The first key stood for any use of a template. A reviewer found a finite path with one job twice, whose input was then never requested.
Now only a template that leads to an unknown job has a key, and the key includes the partition's values without their digits. The test is `TestOptionalInputIsRequestedIfItsJobOccursTwiceOnAFinitePath`.
