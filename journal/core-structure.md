# The structure of the consensus core

`core.Core` had 230 methods. Its state was grouped into structs, but any method could change any of them, and no invariant was asserted.

| Option | Outcome |
| --- | --- |
| Components with a pointer to the Core | Rejected by reasoning: the count of methods falls, but access stays unrestricted. |
| A package per component | Not built. Recovery and elections read most fields of a peer, which would all be exported. |
| **Types that share only the configuration and the time** | `proposalQueue` has 25 methods, `recovery` 20 and `peerTable` 15. The Core applies their decisions. |

The Core keeps 184 methods: elections, replication, membership and bootstrap call Raft between their decisions, and were not separated.
It still sets some fields of a peer, such as its flags and clock offset. Sixteen seeds of `TestFleetSurvivesRandomFaults` gave the same trace hash
and event count before and after the split. Its effect on speed was not measured.

Every step now asserts the order of the log's indexes, the recovery phase and the accounting of proposals, in constant time.
The state machine asserts gapless positions and the order of commit times, watermarks and segments. A panic there would repeat on every node,
so only conditions that no command can violate are asserted. Shipping has no assertion: its invariant, that a copyset has synced its segment,
concerns other nodes' disks.

Identifiers now say bootstrap, caught up and idle time. Messages, JSON keys and the peer protocol keep "founded" and "founding", which scripts and the previous release use.
