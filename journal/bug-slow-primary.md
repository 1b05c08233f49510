# A slow primary delayed its mirror without bound

It was a lead from [slow-nodes.md](slow-nodes.md), reproduced on real processes: three voters, four storage nodes, and a site that appends about 1 MB/s.

| Fault of the primary | Before | After |
| --- | --- | --- |
| Each file write takes 400 ms | The delay grew to 17.9 s in 45 s | At most 7.3 s; 0.2 s or less from 21 s on |
| It runs 20 ms per second | Up to 14.4 s; healthy followers were replaced six times | At most 6.3 s; 0.5 s or less from 24 s on |

One run each, on a loaded host. With the final interval, the first row repeated. In the second, the delay peaked at 5.8 s and settled at 2 to 3 s with the same primary.

**Cause.** A node was slow if it synced later than another of its copyset. The others copy from the primary, so it is hardly ever late.

**Fix.** If the watermark advances, but the pending events are 5 s old and have become more, the leader makes another node of the copyset the primary.
No segment moves. As a follower, a slow node is detected and replaced as before.

**Not chosen:** avoiding the primary at once. A slow link looks the same from the leader, and every node would be avoided in turn.

**Tests.** `TestSlowPrimaryBecomesAFollower` failed before. `TestSlowLinkRarelyChangesThePrimary` bounds the cost.

**Cost.** While a site appends faster than its link carries, the primary changes in vain, which restarts the transfer. That happens at most every 10 minutes.
The first version doubled the 5 s instead, which cost too much. Events of 2 kB that arrived in 45 s, one run each:

| Uplink | No change of the primary | Doubling | Every 10 minutes (chosen) |
| --- | --- | --- | --- |
| 250 kbit/s | 602 | 352 | 502 |
| 2 Mbit/s | 5,202 | 4,702 | 5,102 |

**Not covered.** A slow primary that still shrinks its backlog, or that stays less than 5 s behind.
