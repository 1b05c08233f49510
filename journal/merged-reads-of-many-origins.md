# The merged order of 3,000 origins

## Problem

With 3,000 sites on 15 machines 2 ms apart, [one consumer](three-thousand-sites.md#live-load-at-the-full-size) received 33,000 to 180,000 of 300,000 live events/s, and no machine was saturated.
Reading the code and counting calls showed that every part of the path cost a round trip per origin:

| Part | Before | Now |
| --- | --- | --- |
| A page: its ranges | One call per ordered copyset, of which ten nodes have 720 | One per node |
| A page or a plan: the lineages | One call per origin; for a page, in series within each copyset | One per node |
| A plan: its length | It ended at the first segment boundary of any log | It lists the holders of each segment |
| Fetches | One per origin and plan, 16 at a time. A tail was compressed and hashed twice | Up to 256 ranges per call. A short tail is copied |
| A block that two plans share | Fetched and decoded twice | Kept, if its history is that of the next plan |
| Planned pages | Four fragments ended a page, which then encoded a token of 48 kB | A fragment counts by its size, and tokens are encoded on a goroutine of their own |
| The last frame of the merge log | Decoded whole after each record | Extended |

## Roofline

Near the head each origin has about ten events per plan. So 16 calls of at least 2 ms allowed 80,000 events/s, which is the order of what was measured.
With one call per node, the round trips of a plan are constant, and the limit is the consumer's CPU. A consumer with 8 cores, TLS and verification was saturated at 5.5 million events/s.
At 48 B per event that is 260 MB/s, which is also about what TCP reached between those machines. So one such consumer needs 205 s for 1.13 billion events, however fast the catch-up is.

## Counts

These do not depend on the host. The calls are those of `holder_calls_test.go`, with 40 origins on five nodes. The rest is `BenchmarkReplayOfLiveTraffic` with 985 sites.

| | Before | Now |
| --- | --- | --- |
| Calls of a live page on a node that has no lineage yet | 60 | At most 10 |
| Calls of a plan | 40 | 5 |
| Events per fetch | 1,035 | 9,060 |
| Fetched bytes per event | 49.7 | 47.5 |
| Events per page with full tokens | 1,726 | 3,948 |

That benchmark has no network. With 8 threads on a 32-core machine whose load average was 100 to 300, it ran at 3.1, 4.1 and 4.4 million events/s before, and at 7.0, 9.8 and 9.8 million now.
With compact tokens it ran at 2.1, 1.4 and 1.3, and at 7.5, 4.3 and 1.9. The spread is the machine's, and the new code also has the later changes of the block decoder. No change was timed by itself.

## Steps

**1. Batches.** At the full size, the consumer had everything after 314 s of a catch-up of 177 s; before, it had half after 405 s. The live lag was 3.3 s at p50 and 6.0 s at p99, and 3.5 and 5.4 s in a second run.
A replay of the live traffic ran at 1.0 million/s. During the first 90 s of the catch-up the consumer got under 1 million/s, while fetches used only 0.07 cores of all nodes.

**2. Holders.** In those profiles, nearly half of the time of exports was on nodes that had to ask a holder. The client takes a node for slow if its calls last three times as long as another's, which plans and
uneven batches made common, and it then preferred any other node. Such a node answers four ranges per call. Now a slow holder ranks before it, plans have their own statistics and stay on one node,
and unanswered ranges select their holders again. The pipeline is up to four times as deep with many holders. The scheduler weight of replays rose from 4 to 16, because 4 was under 4% of a busy node; that is a calculation, not a measurement.

**3. Retries.** A trace of 600 sites showed the first calls of a replay ending after 0.2 s, and retries still starting 1.3 s later. About 20 batches had been underestimated, and the sequencer retried each only when it needed it.
A batch now repeats its call at once, and a node omits a further range that does not fit instead of cutting it. The blocks that one page starts are decoded on all cores.

**4. Staying with plans.** With step 2, the full size had a lag of 2.6 s at p50 and 3.9 s at p99, and a replay ran at 1.4 million/s. The trace shows a likely cause: the next plan was requested 0.1 s after the previous one,
found under 16,000 new events, and ended the planned replay while its reader was still a second behind. The next one then fetched and decoded a block of every origin again.
An empty plan is now repeated once the reader has the last page.

Steps 3 and 4 have no measurement yet. The kernel had no `netem`, so the local runs used a build that sleeps 2 ms in each read call, and the machine was too busy for most of them.
After step 2, 600 sites at 60,000 events/s had a lag of 0.33 s at p50 and 0.96 s at p99 at a load average of 84. At 110, 985 sites at 30,000 events/s had 2.6 and 8.8 s, and a replay ran at 2.3 million/s.

## Options not taken

| Option | Why not |
| --- | --- |
| A new call for batches | Further ranges in `FetchGroup` need no negotiation: a node of the release ignores them, which is a valid answer |
| Caching the decoded block of each range for pages | 300 origins per node need 45 MB, and the cache has 32 MB. So an HTTP reader that is far behind still decodes a block once per page |
| Planned replays inside a node, for HTTP | Each reader would hold a decoded block per origin, 750 MB, in the node |
