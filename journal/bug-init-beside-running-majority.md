# `init` founded a second history beside a running majority

An independent model tester found it. A realm grew from one node to three. The first lost its disk, still listed only itself, and accepted `init`.
Both histories acknowledged version 0 of one stream.

**Cause.** Bootstrap asked only configured members. The node answered the probes of its real peers, but never probed them.

**Fix.** A node probes every sender with a later membership, so the empty node joins. Bootstrap is refused while an unconfigured
node with a realm ID sends messages. If `init` precedes the first probe, the new realm refuses requests while more foreign nodes probe it than it has voters.
Delaying every bootstrap by two probe intervals was rejected: it would not cover a partition either.

**Tests.** `TestEmptyNodeJoinsPeersThatItsConfigurationLacks`, `TestBootstrapIsRefusedWhileAnUnconfiguredPeerHasARealm` and
`TestNewRealmRefusesRequestsWhileALargerOneListsItsNode` failed before.

**Cost.** A surviving node of a lost realm must be stopped before its peers are founded again.

**Limit.** Between such an `init` and the first probes, the new realm acknowledges appends.
