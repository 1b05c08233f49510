# Local fleet: ports, child processes and the link proxy

All figures were taken on a 32-vCPU virtual machine that other jobs kept busy (load average 30 to 260).

## Ports

A node's addresses are part of its realm's replicated membership, so they must stay its own while it is down, with
dozens of fleets starting beside it. Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Listen on port 0, close, pass the number on | Any outgoing connection or other fleet can take the port while the node is down. |
| One random 127.x.y.z address per fleet | No collisions, but proxy exemptions and editors' port forwarding usually know only 127.0.0.1. |
| Pass listening sockets to the child | A killed node would still accept connections, which is not how a crash looks. |
| Ports below the ephemeral range, each held by a socket that is bound but not listening | Chosen. A killed node refuses connections, and no other fleet can bind the port. It costs one open file per port. |

The reservation sets `SO_REUSEADDR` only after its bind: set before, it would let two fleets reserve one port. While
`dev` itself is stopped nothing holds the ports, so a resume can fail, with an error that names the port.

## Child processes

`Pdeathsig` fires when the forking *thread* ends. Each child is therefore started and awaited on one locked thread.
`os/exec` blocks a thread per child anyway, so this costs nothing, and forks need no single spawner thread.

| Fleet | Ready after | `dev`, idle | Idle site node |
| --- | --- | --- | --- |
| 205 nodes | 1.7 s | 0.4% of a core, 57 MiB, 1,196 files | 1.5% of a core, 23 MiB |
| 1,000 nodes, 400 workers | 14.8 s | 2.6%, 168 MiB, 6,207 files | 1.15%, 24 MiB |

Wrong guess: that a low `GOMAXPROCS` saves CPU at low rates. For five nodes at 750 appends/s, 2, 4 and 8 all cost
2.6 to 3.8 ms per append, while 2 doubled the p99 (33 ms against 11 to 18 ms) and lowered the throughput (73,000 to
77,000/s against 81,000 to 125,000/s). So small fleets get 8, and only fleets with more nodes than cores get 2.

## Link proxy

`tc netem` needs root. A token bucket per link limits the rate but has no queue, so a sender with too large a window
would not delay anyone, and that is the failure to be tested. The proxy therefore computes each segment's departure
from the previous one's, across all connections, and blocks senders that are more than one queue length ahead.

A blackhole cannot drop bytes, because the proxy has already acknowledged them. Holding them and releasing them at
the heal would exceed the rate. Instead the link's clock stops.

| Setting | Measured (`go test -bench . ./internal/fleet/linkproxy`) |
| --- | --- |
| 2; 50; 1,000 Mbit/s | 1.99; 49.98; 997.6 Mbit/s |
| Uncapped, one connection | 1.05 to 1.24 GB/s |
| Round trip 0; 100 ms | 0.04; 101.6 ms |

`splice` was not tried: settings change in mid-stream, and an uplink needs far less than this rate.
