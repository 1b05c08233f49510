# Links

Problem: a site behind NAT must keep one working link, notice a silent failure, resume within 5 s of a heal at 600 ms
round trip, and cost under 10 MB a day when idle. All figures are single runs on a loaded host (load 30 to 180 on 32
vCPUs), from `go test ./test/e2e -run '^$' -bench Uplink -benchtime 1x` and `realmlog bench catchup --sites 1`.

## Connections

| Option | Assessment |
| --- | --- |
| One multiplexed connection | Not built. A forwarded append waits behind a whole credit window in the socket buffer. |
| A control connection, then one per transfer | Not built. Two TLS handshakes in sequence put a resume at about 6.3 s by calculation. |
| Control and bulk connections dialed together, yamux on each | Chosen. Resume at 600 ms, without TLS: 2.5 to 2.9 s after a cut, 2.2 s after a blackhole. |

## Who dials

The Raft leader cannot be the one: it may have no route. Every node dials while it sees no link, and asks again when
its dial completes. If two still connect, both realms prefer the higher serial number, so they agree without a message.
Random addresses spread sites unevenly, so the busiest accepting node asks one site at a time to move.

Shipping resumed 1.7 to 2.7 s after pausing a link's node, and 2.5 to 3.3 s after isolating it.

## Frame size

The first version used 53% of a 2 Mbit/s link, and 98% of a 50 Mbit/s one. A trace of bytes per 300 ms showed bursts and
gaps. yamux hands the reader whole frames; one of 64 KiB takes 260 ms at 2 Mbit/s, which the credit window took for
queueing, so it shrank. Frames of 1/64 of the bytes per second gave 99.9% by themselves: 37.2 s became 20.8 s for 154,000
events. The forwarded p99 did not change (1,130 and 1,106 ms).

## Silent failures

One timeout cannot serve: 6.5 s tolerates a congested modem, but is too long after a NAT expiry. So an unanswered probe
only starts new dials, and the old link is dropped if one of them succeeds first.

| Worst of three resumes after an expiry, 600 ms | |
| --- | --- |
| First version | 8.9 s (5.5 s at 100 ms) |
| Data sent in the same tick as the last answer counts as unanswered; shorter probe delays | 5.4 s |
| Round trip from pings, not from the handshake | 3.8 s (1.8 s at 100 ms) |

Timing the handshake was a wrong guess: one that starts during a blackhole lasts until the heal.

An idle link carries 1.5 MB of payload a day. Headers are most of the cost, which sets the ping intervals; a test of the
liveness logic counts them over a simulated day.

## Forwarding

Uplinks are default routes. A routing table would make a site's cost grow with the fleet. A relayed append carries the
realms that it passed, and the owner authorizes all of them: with the relay's identity alone, a site would gain the
permissions of headquarters. The first version tried further routes after the owner's own denial, and then answered
`owner_unreachable`; an authorization test found it.

## The multiplexer

With 150 appends/s forwarded to a blackholed site, a node of headquarters froze for 3 to 6 s. In hashicorp/yamux v0.1.2,
`Stream.Read` wakes on the session's shutdown channel and loops until its stream is closed too, so every pending call spins
and starves the goroutine that would close it. The library also holds the stream's lock while it reads a frame's body, so a
read within a stalled frame could be ended only by closing the session, which we did after 300 ms of silence. Both are tests
in `transport/mux` now; with the old library the first never returns and the second fails.

| Option | Result |
| --- | --- |
| Close every stream before the session | Not built. The library closes the session itself after a read error, and the second fault stays. |
| smux or QUIC | Not built. Another wire protocol, which a site of the previous release does not speak. |
| libp2p/go-yamux v5.1.0 | Chosen. The same frames. It has neither fault and writes a frame in one call, so both of our workarounds went. |

Two differences needed care. Its writes are queued, so a retired link waits one more interval after its last stream has closed.
It measures the round trip every 30 s to size its windows; that is disabled, because log transfer has its own credit.

## One slow realm must not block forwarding

All realms shared 1,024 slots. A fixed share per realm would be 10 slots with 200 sites. Instead a realm may use as much as is
still free, as in a switch with dynamic buffer thresholds: n stalled realms leave 1/(n+1). The total doubled to 2,048 slots in the
same 128 MiB, so one busy realm still gets 1,024. A relayed append counts against its owner, not against its sender; otherwise a
site that sends to a stalled site would lose its appends to headquarters.

## Promotion of a learner

A learner was promoted when it held the watermarks of 500 ms earlier. A later watermark on two of three voters was then on two
of four, and after a second promotion on two of five. Promotion now uses the handshake of a removal. A property test compares
the quorum rule with every subset of the pending changes; the earlier rule checked only none and all of them.
The handshake reaches only running nodes, and a paused one can propose an earlier choice after the change. So the change also
waits for the longest copy on any reachable node, which bounds every such choice.

A first process test delayed the learner by 300 ms under load, and passed without the handshake too, probably because the learner caught up before its promotion was listed.
The present one stalls the learner's links on one large event, which races with the promotion. Without the handshake, three equal attempts failed
6 of 6 runs, but 1 of 5 on a busier host. With three sync delays on the learner it failed 10 of 10.

## Which node accepts a link

The link moves when either of its nodes fails, pauses or loses its majority. For 10 s it also avoids a node whose disk
has stalled or whose received events reach no peer. A node that exchanges no reports with a majority, or cannot write some mirror, accepts a link only if no other node has one. In the second case it gives up only the link of that mirror.
It accepts one once a realm has dialed it in vain for 4 s, and asks every 30 s for a move to another node.
One report a second has 2,000 bytes, so a path that loses packets of that size counts as down. It has 9,000 bytes for 15 s once a placed mirror has stalled for 5 s.
