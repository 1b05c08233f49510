# Console

## No framework and no build step

`go install` must produce the whole product, so the sources are the served files. Elements are built from text nodes,
and the policy `trusted-types 'none'` makes the browser refuse HTML strings altogether. Replacing the page at each
refresh would lose typed text and focus, so a short `patchNode` updates it in place.

## Unknown is not zero

At headquarters, `source_position - position` of a cut site stays at its last value, usually 0, while the real backlog
grows. The console shows `unknown`, leaves a gap in the chart, and says beside the total how many realms it omits.
Ages use the node's `Date` header, not the browser's clock.

## The partition grid

The API lists partitions in name order, so its first page is the oldest history, and a partition that waits for its
first run is not listed at all. The grid therefore takes its names from recent wants. It is assembled on the node,
through the authorizing decorators, because a browser would need over a hundred requests for 40 sites.

Measured on `dev --demo --sites 40 --nodes 1 --hq-nodes 3`, three requests each. The load average was 200 to 460 on 32
vCPUs, and the CPU time includes the node's other work, so the figures are rough. For the last row, the host was also short of memory.

| Names from | States from | Cells | CPU seconds per request |
| --- | --- | --- | --- |
| `ListWants` per realm | `GetPartition` per cell | 2,522 | 1.41, 1.33, 1.51 |
| `ListWants` per realm | `ListPartitions` per row | 2,682 | 1.82, 1.28, 1.45 |
| One backward read of the want streams per realm (chosen) | `ListPartitions` per row | 2,962 | 0.59, 0.53, 0.63 |

The first guess, that thousands of linearizable `GetPartition` calls were the cost, was wrong. The profile put 62% in
`ListWants`, which reads single events for each want and decodes part of a block for each of them. The row reads stayed
anyway, because `GetPartition` fails for a name that no job matches, which would fail the whole grid.

The grid is still the most expensive view. It refreshes every 10 s, a view waits at least four times its load time, and a
hidden tab sends nothing.

## What the screenshots with 40 sites changed

- A report's 40 inputs were shown partly as `missing` instead of `waiting`. The grid now also reads the active local wants.
- Sparklines to the right of their numbers moved the numbers away from the column titles; they are on the left now.
- A fixed one-minute axis left a new page's charts nearly empty; the axis now grows in 5 s steps at first.

## The grid from partitions

Taking the grid's names from the newest 150 wants lost the hourly rollups once faster jobs had filled that window, and a prefix
showed the oldest 36. The store lists streams only in ascending order. A backward listing would have touched the index, remote
segments and the checkpoint, so the console searches instead: it lists 500 names, and where that is not all, descends by one character.

## Actions and the overview of 3,000 sites

The actions call the public API, so grants, the audit trail and the refusal of other origins apply without further code. `/console/permissions` evaluates
the same rules, only to hide buttons. A backfill or taint can be confirmed only after its dry run, and any edit requires another.

Every view used to fetch the whole status: 1.5 MB every 2 s with 3,000 sites, and that without the sites' releases. The node now ranks and sums the realms, and sends one page of 50 kB.
The answer took 0.10 to 0.38 s in nine requests at a load average above 100, and up to 1.2 s while the sites were connecting. The old one took 0.07 to 0.34 s, so the gain is in bytes, not in the node's time.

The grid read the newest 1,000 local wants, which after one operation all belong to the last sites. It now reads those of each of its 50 realms.

The screenshots showed that the test for phones had always run at 1,280 pixels, because the default window size followed its option.
Headless Chromium makes a window at least 500 pixels wide.

## Behavior in rare cases

- The grid shows 50 sites per page and 36 partitions. One without a record is `unknown` while its mirror is behind, and `blocked` if its want is among the realm's last 50 failures.
