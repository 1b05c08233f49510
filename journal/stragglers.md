# Stragglers in a catch-up

## Problem

[3,000 sites](three-thousand-sites.md) took 265 to 391 s. The voters stored nothing, the storage nodes held 8 to 24 GB, and the last tenth of the sites waited for one machine.
Placement counted mirrors. It knew neither their backlogs nor the speed of a node, and could not see a slow primary.

## Options

| Design | Outcome |
| --- | --- |
| **Striping in time:** the rest of a backlog moves to the copyset that would end it soonest | Chosen. A move is the existing change of a copyset, so the fault bound needs no new argument. |
| Several ranges of one origin in flight on different copysets | Not built. One link still passes through one node, and its cores already verify a link in parallel. It would need several open segments per mirror. |
| Four writes, and a commit on the first three | Built far enough to measure: `experiments/four-writes`. It hides a slow follower but not a slow primary, and every node pays for the fourth copy. |
| Reed-Solomon 3 + 2 | Not built; [slow-nodes.md](slow-nodes.md#reed-solomon-coding) has the estimate. |

Each node reports the bytes that it stores per second of its scheduler's slots, with a follower's byte at a quarter of a primary's. That weight is from a profile of a storage node.
Waits for a core and for the disk are part of a slot's time, so one number covers a slow, a throttled and a contended machine.

## Five nodes

```sh
realmlog bench catchup --sites 0 --emulated-sites 40 --nodes 1 --hq-node-cores 2 --events 400000 --streams 2000 --payload uniform \
  --rate 20 --site-skew 0 --hq-rate 0 --tls --fault-delay 1s [--faults FAULT]
```

The host had a load average of 80 to 170 on 32 cores, and its speed changed threefold within a run. So the four runs of a column ran **at the same time**; compare only within it.
Each node has one slot, so its CPU time is the limit. There is no live load at headquarters, and so no gate. The code is 2ef3e491.

| Seconds; CPU seconds of all nodes | 16 million events | 32 million | 16 million |
| --- | --- | --- | --- |
| Striping, no fault | 12.8; 60 | 35.4; 117 | 16.7; 66 |
| Four writes, no fault | | | 19.2; 82 |
| One node runs a quarter of the time: striping | **15.1**; 63 | **42.3**; 122 | |
| The same: four writes | 16.3; 81 | 48.7; 149 | |
| The same: only the eviction of late followers | 16.7; 61 | 46.9; 131 | |
| One node dies: striping | | | 22.0; 67 |
| Its fsyncs take 200 ms longer: striping | | | 22.0; 75 |

A slow node costs 1.18 and 1.20 with striping, 1.28 and 1.38 with four writes, and 1.31 and 1.33 with neither.
A dead node or a slow disk costs 1.32 and misses the target of 1.25. Three nodes then do the work of four, and only the leader could help, which [triples the p99](slow-nodes.md#options).

With five more storage nodes and 100 sites of 250,000 events, one concurrent pair took 11.6 s without a fault and 12.9 s with the slow node: 1.11.
The voters stayed mostly idle in those few seconds, because a plan moves only 22 of 100 backlogs. Three larger runs timed out while the host's load average reached 600.

## A fluid model

`plan/striping_test.go` runs the real planner against nodes with fixed speeds. The limit is the time in which all cores but the leader's could do the work.

| Seconds | Limit | Striped | Fixed copysets |
| --- | --- | --- | --- |
| 15 nodes with idle voters | 43 | 46 | 64 |
| The same, and a storage node at a quarter of the speed | 46 | 48 | 246 |
| Speeds that differ by up to 2 times | 62 | 66 | 125 |
| Voters at their minimum share | 58 | 59 | 64 |
| Five nodes, one at a quarter of the speed | 77 | 80 | 250 |

The first version did as well in the model, but poorly on real machines. The model has no start-up, and its nodes report their true load.

## 3,000 sites on separate machines

The first version, together with faster packing, took 177 and 213 s; the gate held in the second run. Their logs and profiles showed these faults. The corrections were measured only together.

| Observation | Cause | Correction |
| --- | --- | --- |
| One node was the primary of 184 and 196 of the last 300 sites, while others idled | It did not count as saturated. Indexing had a weight of 16 against 8, and a step was not charged for the time between its admission and its start. | Indexing has a weight of 2, and that time is charged. |
| A voter got 280 backlogs within 2 s, and gave up 196 in the next 3 s | Plans were 0.3 s apart, and extrapolated the speed of an idle node | Plans are 2 s apart, and close half of a gap. |
| A node lost 828 mirrors at once, and got some back 2 s later | Probably a late report in the storm | A backlog keeps a failed node for 2 s more. |
| 16 finished mirrors moved every 3 s | The balancing of live load | It waits while a node is saturated. |
| The steps of six slots used 1.8 cores, and the machines had 1.2 to 2 cores idle | A slot is charged wall time, and 3 ns per byte | A storage node has nine slots per eight cores. |
| One node ended with 24 GB, which filled its disk | Not established. It also took segments back from the voters. | A node with half the usual free space takes none. |

Three further changes follow from arithmetic, and were not measured alone:

- One writeback of 256 KiB at a time allows 120 MB/s at 2 ms each, which is what storage nodes wrote. They now keep 16 at the disk, and one wrote 169 MB/s.
- A round synced one backlog, so a slow fsync delayed the watermarks of hundreds. The rate is now one per 15 ms on any disk.
- Each change of a copyset reads a block from a peer. Up to 16 lists of changes are now planned at once.

## One long backlog

25 million events took 29 s on that loaded host. Per event, the primary spent 0.72 µs on verifying, on several cores, and 0.37 µs on indexing, on one; a follower spent 0.11 µs on storing.
The index may lag by a million events, so it limits one origin to about 2.7 million events/s. 194 million would then need 72 s at best, against a target of 60. That size was not run.

Without the bound, a concurrent run took 23 s. It was not chosen, because a read by stream would wait for the whole backlog's index. Decoding the indexer's blocks on other cores is the next step.

## Wrong guesses

- **Moving a single transfer to a faster core.** A primary that unpacks seems several times slower than its followers, so the role would rotate forever. A move now assumes one core at its target.
- **A margin relative to the backlog** let the first version fill a disk in the model, probably because it shrinks with the backlog. A node now also keeps 1 GiB.
