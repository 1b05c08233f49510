# Many clients

## Problem

With 1,000 Go clients and one append in flight each, a realm of 4-core nodes took less than a tenth of what it takes from one client. Each client called `GetStatus` ten times a second,
and all used the leader. A message and its answer cost a node about 60 µs in gRPC, TLS and the kernel, and committing the append about 4 µs on each node.

## No polling

The node pushes changes of its role through `WatchRoute`. Only a paused or unreachable node needs a probe, so the client sends one after calls have waited for 250 ms without any byte.
An election takes 800 ms, so that is early enough. A silent subscription is still probed once a second. Heartbeats from the node were not built: idle clients would pay for them.

Outages in ms, with TLS:

| Fault of the leader | eaad2ed | Without polling |
| --- | --- | --- |
| Kill, nine rounds | 30 (23–37) | 31 (26–49) |
| Pause, nine rounds on a loaded host | 963 (906–1,006) | 886 (846–959) |

## Spreading

The leader redirects the excess over 5,000 messages per second and core, or over 1,024 clients. A follower returns its clients at an eighth of that.
CPU use would adapt to the hardware, but says little on a shared host, and cannot be tested deterministically.

1,000 clients with TLS on 12 cores, and five nodes with 4 cores of their own, three runs each:

| | Thousand appends/s | p99, ms | Server CPU µs per append |
| --- | --- | --- | --- |
| eaad2ed | 28, 31, 33 | 103–199 | 136–184 |
| Without polling and with spreading, alternating with that | 137, 149, 170 | 15–16 | 81–92 |
| A later commit, all clients on the leader (`--no-retry`) | 60, 66, 70 | 30–35 | 82–97 |
| The same with spreading | 113, 142, 143 | 16–21 | 95–109 |

So each change about doubles the rate. NATS takes 35,000/s, and the target of five times that is **missed**. The generator used 10 to 11 of its 12 cores, and the nodes 12 to 14 of their 20.
Their profile is flat: 29% in system calls, 25% in gRPC's writer including its share of those, and 10% in applying.

**The extra hop** was measured with HTTP at 750 appends/s on loopback. The median was 1.33–1.52 ms on the leader, and 1.51–1.69 ms with four fifths of the appends on followers.
On a network it is one round trip, so clients stay on the leader at low load.

**One client** became slower between eaad2ed and that later commit, which also has many changes to storage and consensus: 347,000–419,000/s against 324,000–363,000, and a median of 0.95–1.06 ms against 1.06–1.22 at 750/s.
The nodes' CPU time per append rose by a third at both rates, and the client's from 8.6 to 10.8 µs. At the peak rate, `encodeBlock` went from 16% to 31% of the nodes' profile, which is 4.6 of the 5.1 µs that they gained. The rest, and the change at 750/s, were not attributed.

## A storm of handshakes

One of three runs with 10,000 clients, on a host that withheld much CPU time, collapsed: a median of 8.7 s, and 35 times the usual CPU time in the clients. It was not traced. The probable cause: a late
probe made a client survey, which means a TLS handshake with every node, and that delayed the other nodes' clients. A client now asks one other node, and surveys only after 3 s.
A redirected client waits longer, for a random time, and moves to that node instead of the leader. Three further runs had no collapse, but on a quieter host.

| 10,000 appends/s, fsync delay 8 ms | p50, ms | p99, ms | Highest memory, MiB |
| --- | --- | --- | --- |
| One client | 16.3–17.0 | 26.2–26.9 | 99 |
| 10,000 clients | 18.9–20.5 | 26.8–29.4 | 343 |

## With an enforced limit

After the [removal of three optimizations](removed-optimizations.md), with TLS, the uniform payload, 4 cores and a cgroup of 2 GiB per node, and the generator on 12 cores.
Runs of 3 or 4 s in order; eaad2ed alternated with them. None had an OOM kill, or an election without a fault.

| Thousand appends/s | This version | Nodes' µs per append | Generator's |
| --- | --- | --- | --- |
| One client | 299, 326, 304 | 25.3, 23.4, 25.0 | 12.0, 11.0, 11.6 |
| The same with eaad2ed | 302, 363, 303 | 26.5, 19.9, 23.3 | 11.4, 9.3, 10.7 |
| 1,000 Go clients | 93, 123, 113 | 116, 100, 104 | 97, 82, 87 |
| HTTP | 95, 76, 96 | 144, 159, 147 | 109, 119, 111 |
| KurrentDB protocol | 67, 71, 65 | 212, 209, 216 | 149, 147, 153 |

Five times NATS is 160,000/s. At 190 µs per append in nodes and generator together, that needs 30 of the 32 cores, so this machine cannot show it without cheaper messages.

The rate depends on the host, which explains much of the spread between earlier series. Three rounds of `make bench-peers` on another machine:

| Wait of the virtual CPUs for the host in a round of 30 s | realmlog | NATS | etcd |
| --- | --- | --- | --- |
| 114 s | 39 | 14 | 28 |
| 58 s | 88 | 32 | 26 |
| Not recorded separately | 83 | 32 | 20 |
