# A promoted standby could not give up the other data centre

**Found by** an independent model tester (operator's tools).

**Symptom.** Without `failover`, none of its nodes started. With it, the sites deleted nothing until a new standby existed.

**Cause.** The Raft group keeps the name with which it was founded, and only `failover` connects that name with `hq`. The key also meant that a standby exists.

**Fix.** An empty `failover.addresses` keeps the names, and serves `hq` like a headquarters without the key. The refusal to start names that remedy.
Accepting `realm: hq` on such a directory was rejected by reasoning: an empty node would then apply the standby's Raft entries as those of `hq`.

**Test.** `TestPromotedStandbyGivesUpTheOtherDataCentre`, which also replaces a node.

**Cost.** The nodes keep both certificates.
