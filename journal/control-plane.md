# The control plane of headquarters

## Problem

With 985 idle sites, 15 nodes used 11 cores. Each step of the coordinator rebuilt the report on every mirror, sent all of them to
every peer, and searched them linearly. Each watermark copied all histories and woke one goroutine per mirror on every node.

## Method

```sh
realmlog bench catchup --sites 0 --emulated-sites 985 --nodes 1 --hq-storage-nodes 10 --hq-node-cores 8 --events 100 --streams 100 \
  --rate 1 --hq-rate 1 --idle 30s --steady-state 22s --data-dir /dev/shm --profile-dir DIR
```

Each row is one run on a shared 32-core host with a load average of 50 to 200, so the figures are CPU time and differ by about 30% between
runs. *Total* is the benchmark's figure for the whole phase, including link moves. *Profile* is the sum of the CPU profiles of its last 10 s.
From the fifth row on, a site got only its own streams of headquarters, and from the fourth the [live path](live-path.md) changed too.

| Change | Idle: total; profile | 1,000 events/s: total; profile | Lag p99, s |
| --- | --- | --- | --- |
| Before | 8.1 | 9.9 | 5.7 |
| Histories shared between views, a name index, one monitor for all mirrors | 8.8 | 8.7 | 2.0 |
| Dirty origins and delta reports | 4.4; 4.0 | 6.2; 5.4 | 0.77 |
| No scan of all indexes, histories or nodes per change | 1.5; 0.86 | 5.2; 4.2 | 0.69 |
| Advertisements once per second, shared timers, progress only to the primary | 1.0; 0.61 | 4.4; 3.8 | 0.23 |
| The leader joins all watermarks | | 3.5; 2.7 | 0.27 |

The first two rows were limited by the host, so their CPU time understates the demand. The profiler takes 0.03 cores.
What remains at 1,000 events/s is spread out: the Go scheduler 13%, views and sources 10%, the merged reader 6%, garbage collection 5%.
Nearly all of it is cache misses, because a node touches each origin once per second.

## Decisions

**Pointers instead of dirty lists.** Histories and the items of a report are immutable and shared, so comparing two lists of 3,000 pointers finds the changes.
No writer can forget to mark one, and a reader that skips versions needs no queue. Only changes of local mirrors and links are marked by hand, and a sweep covers a missed mark.
The simulation slows that sweep in every second boot.

**Every node still hears everything, once per second.** Reports only to the copyset would have changed the evidence for membership changes, routes and the status.
A flush costs about 0.1 cores at 1,000 events/s. Any change of state flushes at once, so those arguments hold unchanged.

**A threshold of 64 origins.** Small fleets keep mirrors on all nodes, links spread evenly, and their quick detection of a slow node.

**Watermarks go through the leader.** The first design only aligned the proposals of all nodes on the realm clock, and relied on group commit.
With a fast disk each still became its own entry, and each entry costs every node an apply and each merged reader a page. The leader cannot choose the watermarks
itself, because it does not have the events. So it collects the nodes' commands for 10 ms.

**Slow nodes are outliers.** With the old rule, one late mirror made a node slow. On 15 machines an overload then moved 3,900 copysets for 1,000 origins, and 3,000 sites never caught up.
Comparing the nodes ended that, and 1.2 billion events took 399 s. But two outliers stayed empty for the rest of that run, so an outlier now returns after 15 s with half its share. That last change was not measured on separate machines.

**Handshakes wait.** At the limit of pending handshakes, closing the oldest lets none finish once they arrive faster than the limit per round trip.
This follows from the arithmetic and a unit test; emulated sites share one address and cannot show it.

**Packing models** took 1.2 MB per link after 8,000 events, and 2.7 MB after 360,000. Their count follows the node's memory. Windows follow the product of bandwidth and delay, and are not counted.

## Wrong guesses

- The monitors and linear searches led the release's profile, but removing them alone saved nothing when idle: the coordinator used the freed time for more steps.
- After the coordinator, the largest cost was not in shipping. Each index change made four workers visit every index: 30% of all CPU time.
- Moving every link to its primary at once cost 30 handshakes per site during the catch-up. Moves without a long backlog now wait, and a site remembers the address.

## Not done

- A node opens an empty log for each mirror that it does not hold, because its reads go through that. It has no goroutine for it.
- Each link has a timer of 250 ms for its liveness, shared by the links of a node.
- A site's transfer wakes every 250 ms while headquarters appends, and sends only every 2 s if it gets none of those events.
- The leader's build scheduler and export planner still visit every origin in each round: 30% of the leader with 3,000 sites.
- Voters hold no mirrors while there are as many storage nodes. They are paced for commits, and would delay each copyset that has one.

## The resulting rules

Each node decides from its own state and its peers' *reports*. A step visits only the origins that have changed, and a message has only those. The progress of a mirror
goes at once to its nodes and the leader; any other change goes at once to all; everything follows within a second. A late report delays a watermark, but cannot make a wrong one.

A realm with more than 64 origins spends less on each:

- Progress goes at once only to the primary. Every 50 ms the leader commits all nodes' watermarks as one command. Links exchange positions once per second.
- Each link moves to its primary: at once with 500,000 pending events, otherwise after the catch-up.
- A node that delays most of its mirrors, while few others do, gets none for 15 s.
