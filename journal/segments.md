# Segments with locations

## Problem

Every node of headquarters received, wrote and indexed every mirrored byte. Without its pacer, the catch-up of 40 sites with 5 million
events each took 58 to 70 s on five machines, against 54 to 107 s with it, so tuning was exhausted. Per event, one node spent 810 ns on decoding and
hashing, and each of five 540 ns on indexing and 175 ns on writing. An archive, retention and bulk replay also need logs that are not all local.

## Storage

| Option | Outcome |
| --- | --- |
| One directory per segment, behind a new composite reader | Deleting is simple. But each new segment restarts the transfers of the nodes that stay, and every user of a log changes its type. Not built. |
| A local suffix, and sealed segments packed into single files | A node that returns to a copyset must first rewrite its old range, during a failover. The file format is kept for archives. |
| One sparse log per mirror, whose absent ranges are read elsewhere | Built. Reads, transfers and backups work unchanged, and a new segment costs the staying nodes nothing. |

A block's chain hash covers the whole block, so a segment cannot start at an arbitrary watermark. The first design let it carry the
block's earlier rows. Then the last rows of a sealed segment belonged to two segments, and a node could drop them with its tail.
Segments now end at block boundaries. A new copyset is only announced, copies at most 511 events, and takes over with its first watermark.

## Choices in placement

- **Links do not decide placement.** Making the node that accepts a link the receiver would start a segment at each reconnect.
  Waiting for the link to move fails if a site reaches only one node. The carrier passes the bytes to the primary, and the link moves only for a long backlog.
- **Short mirrors stay on all nodes.** They cost little, and a lone survivor can still read them. Old data is the same case, so the upgrade moves nothing.
- **A peer answers for the reader's watermark**, which the request has as a mark. Answering from its own state would need a wait when it is
  behind, and when it is ahead it would return events that have no merged cursor on the reader yet.
- **Only the files of a backlog's index are copied.** The last memtable, up to 524,288 events, and live events are indexed on all three nodes,
  so that a failover needs no rebuild.

- **Emptier nodes pull.** Each node chooses, copies and then commits a compare-and-swap on part of a segment. A plan on the leader would need
  its own state and messages; a conflict here wastes at most 4 million events of copying. Adjacent parts with equal nodes merge again.
  A moved segment is indexed again, because the runs of its source do not end at its boundaries.

## CPU time

Five nodes and four sites with 4 million events each, on one heavily loaded host, from the heal until the verification.
The new build also has the background scheduler. Wall times on that host mean nothing.

| Build | All nodes, CPU s | Busiest node | Leader |
| --- | --- | --- | --- |
| Before | 69.8, 75.0 | 15.8, 16.2 | 14.4, 16.2 |
| Three copies | 46.0, 40.4, 47.9 | 10.8, 9.6, 11.3 | 3.4, 2.4, 3.5 |

That is 1.5 times less on the busiest of five nodes, not 2, because four share the work. On one of them, verifying the chain takes 34%,
writing 18% and indexing 17%. Reed-Solomon coding would reduce only the writing and copying, and was not built.

## Faults on separate machines

The history checker ran against six one-node sites and a headquarters of five voters and three storage nodes, each on its own virtual machine of two cores.
A power loss dropped unsynced writes, and a replaced machine returned empty.

| Run | Faults | Acknowledged events | Violations |
| --- | --- | --- | --- |
| 215 s | Power loss on all nodes within a catch-up. Three single power losses and one replacement came just after other catch-ups had ended. | 6.3 million | 4 reads of one filtered page, before any power loss; see below |
| 120 s, on the same data | A ninth node is added. During rebalancing: two power losses, two machines destroyed at once and replaced, power loss on all. | 3.2 million | None |
| 80 s, with the fix | Within a catch-up over 80 Mbit/s: one power loss, and one machine destroyed and replaced. | 1.9 million | None |

With two machines destroyed, 32 segments were under-replicated, and none after about 37 s, of which 30 s are the wait for their return.
The nine nodes ended with 2.9 to 3.3 million events each.

### With TLS, an archive, retention and a site on the release

Commit 18063d7 ran on eleven machines of two cores. Headquarters had five voters and two storage nodes, and got a third. Three machines each had a node of two
sites, one of them on the previous release; the first also had a one-node site. A twelfth machine had the checker and versitygw, and no faults.
The current nodes had `max_bytes` of 32 MiB and `max_age` of 20 s; `archive.interval` was 5 s. The flags were
`-retention -group-members 3 -batch-events 128 -hq-batch-events 16 -rate 120 -site-skew 0.5 -large-event-share 0.02 -max-unavailability 90s`. Each run continued on the previous one's data.

| Run | Faults | Acknowledged events | Longest unavailability | Violations |
| --- | --- | --- | --- | --- |
| 170 s | Power loss on all sites while cut off; after the catch-up on one, all and two nodes of headquarters; during rebalancing on the added node and then on all eleven machines. A minority of each realm partitioned. A voter destroyed, and back after the load. | 1,688,252 | 7.1 s | None |
| 170 s | Power loss on all of headquarters twice within 3 s, and on all sites. A voter and a storage node destroyed at once with the uplinks cut, and replaced. Power loss on the first while it joined, and on all of headquarters just after the second had joined. | 1,825,996 | 3.1 s | None |
| 25 s | Power loss on one machine of the sites. Another wiped, and power loss on all three during its rebuild. | 219,139 | 3.0 s | None |

After the second run, `verify` passed on all eight nodes without a repair, and on the archive's 206 MB. There were no workers.

Two parts of the plan missed their time. The backlog of 266,000 events crossed a link of 30 Mbit/s in 4 s, so no power loss is known to have hit the
catch-up of a site. The third run's faults were meant for the second, but the replacements, of 40 s each, delayed them beyond its end.

Two cosmetic faults are open. The sites logged 39 handshake warnings that name another node of headquarters than the expected one, which only a link that is asked to move expects.
About 20 s after a power loss, an idle site's link showed 1.6 million events/s; probably its meter had recorded a confirmed position of 0.

## What the tests found

| Found by | Fault | Fix |
| --- | --- | --- |
| Wiping one node after another | A wiped node read everything through its peers, so it was ready at once, and the third wipe lost the last copy. | Readiness requires the node's segments. |
| The fault suite, in its first minute; not 700 simulated seeds | The mark at the end of an absent range was in the next block. With that file deleted, no repair could link to it. | The marker's name has the mark. |
| The simulation with storage nodes, seed 1282 | With the file before an absent range deleted, the log did not open. | The name has both marks. |
| The simulation of rebalancing, in 5 of 40 runs | A node deleted a copy that was not yet its own, after a read barrier, while its relocation was in flight. | A deletion first commits a fence, which voids all relocations in flight. |
| The checker on separate machines; not the simulation, whose merged reads had no filter by type | An input that was read ahead from peers had no match in its first span. The empty page adopted its slice, so duplicates overwrote its matches. | Only a whole page adopts a slice. The simulation now finds this within 20 seeds. |
| Counting fetched bytes | A page that ended at its byte limit had prefetched all of its event limit: 4.6 times the stored bytes, in 7.8 requests per page. | The last page's mean event size bounds the next: 1.4 times, in 1.0 requests. |

The simulation notices four planted bugs: a watermark on the primary's sync alone, one on unsynced copies, a relocation without a copy,
and a node that drops its own segment. Its reads from peers take no virtual time, so only the process tests cover their timeouts.
