# An enrolled site could not change its addresses

**Found by** an independent model tester (reports of similar systems).

**Symptom.** The advised replacement needed the old majority, so unshipped events stayed on the disks.

**Cause.** A key was tied to its first address.

**Fix.** An invitation that replaces a node lets it keep its data at another host. Peers and workers that miss it ask headquarters.

**Test.** `TestSiteMovesToOtherAddressesAndReplacesItsFirstNodeAndAWorker`.

**Cost.** A token per move, and one restart of each peer. A node with an unreachable member calls headquarters once a minute.
