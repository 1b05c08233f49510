# The main job and its target

**Problem.** The customer's description lists many features. One has to decide the architecture and the benchmark.

| Candidate headline | Why it was or was not chosen |
| --- | --- |
| Append throughput | Peak load is 750 events/s per site. Every peer already does 20 times that. |
| Append latency | A site's fsync takes 2–10 ms, which hides any software difference. |
| Builds per second | 8,000 long runs need liveness, not scheduling speed. |
| **Catch-up time after 40 sites reconnect** | It happens several times a day, headquarters waits for it, and the best peer measured does 13,000 events/s: over four hours for 200 million events. |

Catch-up can be made fast by starving everything else, so it counts only while live append p99 stays within 50 ms and
twice its earlier value, no election happens and no run loses its lease.

**Rooflines.** On a capped uplink the time is bytes over rate: 5 million events of 293 B take 19.5 minutes at 10 Mbit/s,
and 3.3 minutes at 50 B. So bytes per event is part of the headline. On uncapped links the limit is headquarters' disk
and LAN, about 6 million events/s for five replicas on one disk.

**Consequences.** Events are stored compressed in the form in which they are shipped, and mirrored bytes do not pass
through headquarters' Raft log.
