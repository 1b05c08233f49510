# A site used what its own taint reached through a hidden partition

Found by an independent model tester. The lineage was `site/rollup`, `hq/total`, `hq/model`, `site/forecast`, and `hq/total` was not exported.
After the site had tainted its rollup, the old forecast satisfied a want: for a moment while connected, and for the whole of a cut.

**Cause.** A hidden ancestor counted as reached only by a taint that the site had sent to headquarters. Nothing told the site when headquarters had imported a local one.

**Options.**

- Exact: export the run IDs of the hidden lineage. That changes the permanent rules of filtered copies, and reveals which realms feed a partition.
- Ask for each instance with a want. An instance that had not been asked for before a cut would be unusable for every later cut.
- Chosen: the step of a client's taint also sends a taint that names no instance. Headquarters applies it after the cascade, and the existing check of outgoing taints does the rest.

It is sent only to a realm whose mirror is filtered. The rebuilds after late events send none: their instances are outdated, not wrong.

**A regression.** The first version waited for the confirmation without a limit. An independent model tester showed that a taint of an unrelated partition then stopped a cut-off site's
forecasts for the whole cut, and that a chain of 41 partitions sent 41 confirmations. That is worse than the bug. Now the last step sends one, only while in contact, and it fails after 10 s.
A limit by contact alone was rejected, because a confirmation can wait behind days of backlog on a link that is up.
The same tester found that a taint from a client of headquarters sent none; it now does, and blocks hidden lineage while it is open.

**Not fixed.** A site that is cut off, or over 10 s behind, still uses those instances until headquarters has its taint
(`TestKnownIssueCutOffSiteUsesNothingThatItsTaintReachesThroughAHiddenPartition`). Only the exact option keeps both promises.

**Tests.** `TestSiteUsesNothingThatATaintReachesThroughAHiddenPartition` and `TestCutOffSiteKeepsBuildingFromAHiddenLineageAfterATaint`.

**Cost.** After a client's taint, instances with a hidden ancestor wait for a round trip, at most 10 s. No format change: an earlier release refuses the confirmation
at its import, which can precede the end of the cascade by a few steps, and lists it as `failed`.

A tester found one more open case, without a cut. Headquarters taints its own partition, whose lineage leads through the site, then through a partition that is not exported, and back to the site.
A want that follows at once gets the old instance, because the site cannot follow the invalidation that it imports. No fix was attempted yet.
