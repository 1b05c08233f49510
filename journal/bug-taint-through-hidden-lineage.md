# A site used what its own taint reached through a hidden partition

Found by an independent model tester. The lineage was `site/rollup`, `hq/total`, `hq/model`, `site/forecast`, and `hq/total` was not exported.
After the site had tainted its rollup, the old forecast satisfied a want: for a moment while connected, and for the whole of a cut.

**Cause.** A hidden ancestor counted as reached only by a taint that the site had sent to headquarters. Nothing told the site when headquarters had imported a local one.

**Options.**

- Exact: export the run IDs of the hidden lineage. That changes the permanent rules of filtered copies, and reveals which realms feed a partition.
- Ask for each instance with a want. An instance that had not been asked for before a cut would be unusable for every later cut.
- Chosen: the step of a client's taint also sends a taint that names no instance. Headquarters applies it after the cascade, and the existing check of outgoing taints does the rest.

It is sent only to a realm whose mirror is filtered, and not for instances that were built after the last contact, which headquarters cannot have read.
The rebuilds after late events send none, or every late event would stop a cut-off site. Their instances are outdated, not wrong.

**Tests.** `TestSiteUsesNothingThatItsTaintReachesThroughAHiddenPartition` and `TestTaintOfAnInstanceFromTheCutDelaysNoConsumerOfAHiddenPartition`.

**Cost.** Availability. After a client has tainted an older instance, a cut-off site builds nothing from an instance of headquarters with a hidden ancestor, even an unrelated one,
until the link heals or an admin abandons the confirmation. No format change: an earlier release refuses the confirmation at its import, which can precede the end of the cascade by a few steps, and lists it as `failed`.
