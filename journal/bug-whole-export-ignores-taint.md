# A site with all of hq/ built from a tainted model without a flag

**Found by** an independent model tester (builds).

**Symptom.** The taint was acknowledged at headquarters, and a later want at the site had neither flag, also 40 s into a cut.

**Cause.** A site asked the owner only about what it could not read. Its mirror can also be late.

**Fix.** Every instance of an upstream realm needs a confirmation. The simulation's oracle now demands that for whole copies too.

**Test.** `TestSiteWithAWholeCopyAsksItsUpstreamAboutTaints`.

**Cost.** A round trip per client's want, and up to 5 s early in a cut, as with the default exports.
