# Elections

## Problem

A failover must be short, yet a slow disk or a host with hundreds of busy nodes must cause no election. One timeout
cannot do both.

## Decisions

- **A refused connection is a hint.** When a connection ends, its owner dials again at once. A refusal makes a follower
  forget that leader. A wrong hint is harmless, because a PreVote needs a majority that has forgotten it too.
- **The timeout is fixed at 800 ms, and candidates take turns** 32 ms apart in membership order. Raft's random range of
  one to two timeouts would add to every failover. The first candidate waits 11 ms, since voters that have not yet
  forgotten the leader would ignore it.
- **Timeouts run on a clock that advances by about one tick per step at most.** A node that was paused does not blame its
  leader. A node whose own timer is late also extends the timeout, by four times the excess over 62 ms. The gain of this
  extension was not measured by itself.
- **A candidate waits for the voters' reported sync latency** before it tries again. With a fixed retry, votes that take
  longer than the retry never count. The simulation elects a leader with syncs of 8 s.
- **Heartbeats have their own connection.** An 8 MiB entry to four peers takes 2.7 s at 100 Mbit/s.
- **A stalled leader disk delays no commit** (`raft-library.md`), so the transfer can wait for 2 s of evidence and ignore
  the short stalls of a shared disk.
- **A leader whose entries do not arrive steps down.** The lack of commits alone would also fire on slow disks, so
  followers report the last entry that they received, synced or not.

## Result

`realmlog bench failover --rounds 4`, five processes, 750 appends/s, on a host with a load average above 100 on 32
cores. No run had a failed append or a spurious election.

| Fault of the leader | Write outage |
| --- | --- |
| Kill | 0.054–0.110 s |
| Graceful stop | 0.029–0.055 s |
| Stalled disk | 0.063–0.117 s |
| Pause | 0.90–1.12 s, including the client's own detection |

A shorter timeout would improve only the last row, and would risk elections during catch-up.

## Pauses, again

With one second between rounds, the outages after a pause were 1.02, 1.03, and then 1.73–1.98 s (load average 55). A resumed
leader took its own pause for a scheduling delay, and extended its timeout by seconds. With two such voters no majority
was ready. One late timer now at most doubles the estimate. That should account for the long rounds; it was measured only
together with the next change.

Each survey of the client waited 100 ms for the paused node. From 0.6 to 3 s of silence it now waits 20 ms. With both, the
outage was 0.83–0.96 s in nine rounds on an idle machine, and 0.91–0.97 s in six at a load average of 50.

## Kills at peak load

Killing the leader and a follower of headquarters during a catch-up stopped appends for about 200 ms on separate machines,
against 25 ms in `bench failover`. On one host it took 53–62 ms. The simulation shows three causes. The killed follower kept
its turn of 32 ms. So did each voter that lacked the last entry, which under load is common. And a first PreVote that reached
a voter before it had forgotten the leader was repeated only after 125–250 ms.

In the first round, a node now skips the turn of a voter that refuses connections, or whose PreVote shows a shorter log.
Median, p95 and maximum outage in virtual ms, of 200 seeds with a round trip of 3 ms, in which each survivor lacks the last
entry with probability one half:

| Kills; spread of the refusals | Before | Skipping ended voters | And lagging voters |
| --- | --- | --- | --- |
| 1; 2 ms | 49, 112, 117 | 49, 112, 117 | 49, 94, 99 |
| 1; 30 ms | 71, 128, 141 | 71, 128, 141 | 70, 111, 138 |
| 2; 2 ms | 82, 147, 772 | 52, 115, 142 | 52, 97, 123 |
| 2; 30 ms | 94, 149, 804 | 77, 138, 277 | 76, 117, 130 |

Earlier turns could split more votes. With a round trip of 9 ms and syncs of 10 ms, outages above 400 ms fell from 45 to 7 of 1,600.
The run on separate machines was not repeated for this entry.
