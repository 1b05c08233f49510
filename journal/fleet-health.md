# The health of sites at headquarters

With three of a site's five nodes dead, or its disks full, headquarters showed it connected with a backlog of 0.

| Option | Result |
| --- | --- |
| Health as events in the site's log | Not built. The worst states are those in which the site cannot append, and the events would stay forever. |
| A field of the link's advertisement | Not built. That is sent up to four times a second, whenever a position changes; a report has about 1 KB. |
| Scrape the sites through the link | Not built. Tens of KB per node and scrape, on a link whose idle budget is 10 MB a day. |
| A message of its own, only when it changes | Chosen. Free space keeps 8 significant bits, and a slow disk is a flag, so an idle site's report rarely changes. |

The site sends measurements and headquarters derives the state, so thresholds and the clock for certificate expiry are the same for all sites.

## Alerts that were missed

- A 500 ms fsync at a low append rate: the gauge was the average that admission control uses, which decays while the node is idle.
  It was below the threshold at most scrapes, so `for: 10m` never elapsed. The gauge now also has an average that does not decay.
- A restart loop: each start reset the node's counters before any `for` elapsed. The rule counts changes of the start time.
- conda-forge's `prometheus` package has no `promtool`, so CI extracts Debian's.
