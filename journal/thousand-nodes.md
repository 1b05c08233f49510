# 1,000 nodes on one host

The goal was 30 minutes at 30,000 events/s with a third of the uplinks down, random kills and a checked history.
All runs used `TestSoak` with 199 sites on 32 cores and 125 GiB.

| `-rate`, `-batch-events`, duration | Result |
| --- | --- |
| 12, 96, 90 s | Overload, beside other tests. The test process, which holds all clients and link proxies, reached 20,000 open files. Nothing was checked. |
| 3, 32, 30 min | The load and 9,274 fault steps completed. The kernel then killed the test process for lack of memory, before the history had its logs and manifest. Nothing was checked. |
| 3, 32, 5 min | No violation in 955,969 acknowledged events, 2,826/s. Longest time without an acknowledgement: 27 s. |

**Wrong guess.** I expected a quarter of the rate to leave the host half idle. It had no idle time and a load average
of 1,300. The cost is mostly independent of the rate: idle nodes take 8 cores and the test process 3.7. The likely rest,
not profiled, is the fan-out of headquarters' log: each flush of its tail is a mirror sync on up to 995 nodes and a
watermark commit in up to 199 realms.

**Memory.** The killed process had 6 GiB, so the nodes held about 120 MiB each, against 50 MiB during the load. The check
ends with a full replay on every node, which probably filled their block caches. That was not measured.

**Next.** Give each node of a large fleet a `GOMEMLIMIT` and a smaller cache, write the manifest before the final replays,
and measure the highest rate without appends at headquarters.
