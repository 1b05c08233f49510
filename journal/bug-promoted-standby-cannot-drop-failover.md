# A promoted standby could not give up the other data centre

**Found by** an independent model tester (operator's tools).

**Symptom.** Without `failover`, none of its nodes started. With it, the sites deleted nothing until a new standby existed.

**Cause.** The Raft group keeps the name with which it was founded, and only `failover` connects that name with `hq`. The key also meant that a standby exists.

**Fix.** An empty `failover.addresses` keeps the names and the fencing, and only ends the waiting for a standby. The refusal to start names that remedy.
Accepting `realm: hq` on such a directory was rejected by reasoning: an empty node would then apply the standby's Raft entries as those of `hq`.

The first version served `hq` as if the key were absent. An independent model tester showed two faults of that: a revocation missed the node's `standby` certificate, which peers and clients still accepted,
and a returning headquarters was never fenced, because nothing answered its claims.

**Test.** `TestPromotedStandbyGivesUpTheOtherDataCentre`, which also replaces a node and lets the old headquarters return.

**Cost.** The nodes keep both certificates.
