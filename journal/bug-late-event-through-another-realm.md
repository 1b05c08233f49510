# A want missed a late event whose lineage passed through a site

Found by an independent model tester. A report at headquarters read a site's forecast, which read prices of headquarters. After a corrected price, the old report satisfied a want.

**Cause.** The search for stale ancestors stopped at another realm's partition. **Fix.** It continues through mirrors.

**Test.** `TestWantReflectsALateEventWhoseLineagePassesThroughAnotherRealm`. **Cost.** Such a want waits while that site is cut off, as after a taint.
