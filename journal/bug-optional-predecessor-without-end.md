# An optional previous day built earlier days without end

**Found by** an independent model tester (builds).

**Symptom.** One want for a job with `optional_inputs: ["soil/{day-1}"]` had built back to 2003 after 80 s.

**Cause.** Each omitted input got a want that started a new chain, so no limit of a chain applied. The limit of 100,000 would not have been useful either.

**Fix.** An optional input is not requested if it leads, through an offset, to an unbuilt partition of the same job that no want names. A first version requested no such input at all, and so never built an intermediate job between two days.

**Test.** `TestOptionalPredecessorIsUsedButNotRequested`.

**Cost.** A want no longer fills a gap of such days; a backfill does.
