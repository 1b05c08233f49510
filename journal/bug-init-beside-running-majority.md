# `init` founded a second history beside a running majority

An independent model tester found it. A realm grew from one node to three. The first lost its disk, still listed only itself, and accepted `init`.
Both histories acknowledged version 0 of one stream.

**Cause.** Bootstrap asked only configured members. The node answered the probes of its real peers, but never probed them.

**Fix.** A node probes every sender with a later membership, so the empty node joins. Bootstrap is refused while an unconfigured
node with a realm ID sends messages. A configuration of one or two nodes is bootstrapped no earlier than 1.5 s after the start, by when such a node has been probed.
If a partition hides the peers, the new realm refuses requests while more foreign nodes probe it than it has voters.

**Tests.** `TestEmptyNodeJoinsPeersThatItsConfigurationLacks`, `TestBootstrapOfASmallRealmWaitsForTheFirstMessagesOfItsPeers`,
`TestBootstrapIsRefusedWhileAnUnconfiguredPeerHasARealm` and
`TestNewRealmRefusesRequestsWhileALargerOneListsItsNode` failed before.

The first version also counted foreign nodes without a majority, so two survivors stopped a realm that was restored on one node.
A second model tester found that; `TestSurvivorsWithoutAMajorityDoNotStopANewRealm` covers it.

**Cost.** That delay. A surviving node of a lost realm must be stopped before its peers are founded again.

**Limit.** Between an `init` in a partition and its end, the new realm acknowledges appends.
