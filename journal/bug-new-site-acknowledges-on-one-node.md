# A new site acknowledged appends on its first node alone

**Found by** a model, while reading the manual's limits.

**Symptom.** A site that was invited with five nodes lost acknowledged appends with that one machine.

**Cause.** The first node bootstrapped a realm of one, and nothing knew the invited count.

**Fix.** The admission has that count, and the store refuses appends until the realm has had enough voters. See [the design](enrolled-fleet-life.md).

**Test.** `TestNewSiteOutlivesItsFirstNodeAndAcceptsAppendsOnlyWithAMajority`, `TestNewOrRestoredSiteAwaitsItsInvitedNodesOnce`.

**Cost.** A site of five waits for four nodes, or for `site cancel`.
