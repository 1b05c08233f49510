# Priority streams

## Problem

The ordered log delivers a site's newest events last. At 2 Mbit/s and 600 ms, an alarm behind 4.5 million events reached headquarters after 239 s, and the
result of an urgent want after 240 s.

## Where the early events live

A default read must not move backwards between nodes, also after the link has failed again. That decided the design. Only the third option was built;
the figures of the others are estimates.

| Option | Monotonic reads | Cost |
| --- | --- | --- |
| A durable filtered copy: the export machinery, reversed | By watermarks | A second mirror per site, with its files, placement and reports, which doubles what 3,000 sites cost. Its plans are events in the site's log, and it must stay out of the merged order and the archive |
| A cache that each node fills from the owner | No: a second node cannot know what the first has shown, and cannot fetch it once the link is cut | Each event crosses the uplink once per reading node |
| **Batches named by their hash, and a mark in Raft** | By the mark | About 150 bytes of Raft per commit and origin, and three copies of each batch. Nothing while no mirror lags |
| The events themselves in Raft | Yes | 3,000 × 100 kB in front of the appends of headquarters, and in every snapshot |

The mark gives the safety of the first option, and the batches are a cache as in the second: any copy is valid, and the owner can send them again.

Early events never cross a restore of their origin. That removed all lineage from the design: they have the history of the mirror's last event.

## Measurements

One site of three nodes, TLS, 2 Mbit/s and 600 ms through the link proxy, on a host with a load average of 100 to 200. The link is the bottleneck.

```sh
realmlog bench catchup --sites 1 --nodes 3 --hq-nodes 3 --tls --link-mbit-s 2 --rtt 600ms --rate 50 --events 1000000 [--priority-bytes 0]
```

| | Target | 1 million generated events, three runs | 115,000 recorded events |
| --- | --- | --- | --- |
| 100 kB of alarms from the cut | 5 s | 2.9, 3.7, 3.1 s | 2.9 s |
| The slowest new alarm during the catch-up | 2 s | 1.0, 0.7, 0.8 s | 1.2 s |
| Catch-up with priority | +2% | 89.0, 86.1, 85.8 s | 10.07 s |
| Catch-up without | | 86.1, 85.5, 88.6 s | 10.03 s |

The medians are equal, but single runs differ by 3%, which is more than the target. The recorded events are greenhouse readings, shop orders and service logs.
With 24 sites of one node, 100,000 events each and three storage nodes, one run had delays of 4.2 s and 1.1 s. Headquarters used 3.2 cores for 15.2 s, and 2.5 cores for 17.5 s without priority.

These used `realmlog dev` and 358,000 of them, without TLS:

| | Target | Result |
| --- | --- | --- |
| A want from headquarters until `partition cat` has its output: at the heal; later | 5 s plus the job | 3.3 s; 1.2, 1.4, 1.4 s |
| A prefix that matches everything: catch-up, and uploaded bytes | twice as long | 20.9 and 20.6 s with 4.4 MB, against 12.2 and 11.8 s with 2.3 and 2.1 MB |
| A job definition behind a 15 MB output of headquarters | 2 s | **61 s, as before** |

## What failed

- **The bulk connection.** The first version shared it with the log, so that one cap covers both. At 0.1 Mbit/s an alarm then took about 16 s, the time of the log's first
  window of 192 KiB in the send buffer. On the control connection it took 1.8 s at 0.2 Mbit/s. The cap now counts those bytes separately.
- **"A fork or a new history reveals every loss."** The seeded test refuted that in 8 of 600 seeds. If all disks of a site are rolled back to a position between the watermark
  and the mark, the mirror continues without a fork, and a reader got the mirror's new events followed by the chain's old ones. A chain is now compared with the mirror,
  and a token has the checksum of an early event. A version cannot carry one; see below.
- **A second case of the same:** the points that a token keeps from earlier rules were not compared.
- **Ending a transfer at its first batch behind the mirror.** The log has a window in flight when a transfer starts, so with dense priority events every attempt was
  behind, and none had priority. A soak run whose checker did not know the prefixes should have failed, and passed. A transfer now continues while it gains.
- **A large output as `unavailable`.** A client that reads the output of a satisfied want would have retried for hours. Such a want now stays `running`.

## Versions after a rollback

A stream read continued after an early event that a rollback had replaced. Only the last option was built.

| Option | Drawback |
| --- | --- |
| Report a fork if the origin lacks the mark | The check must precede every byte of the mirror, and a mark of the previous link can be committed after it |
| A checksum in the `history` of early events | One event has two histories in normal operation |
| **Keep each mark whose end was not confirmed, and refuse the versions above its start** | It also refuses kept versions, and so after a restore, which cannot show that no rollback preceded it |

Later pages get an alias of the history, so a reader is refused once. The simulation now has stream subscribers in its rollbacks too.

## Builds

The scheduler does not read early events. It records what it imports, and relates the build streams to replays of the mirror, so each of those steps would have to
handle a second position that a restore can take back. The answers about a site's wants and partitions already came from its streams, so only they read further.

A client that has seen a result could then ask for a consumer at headquarters, whose scheduler lacks the taint before that result. So the readable part ends before the first
taint, late event or changed job that the mirror lacks. Ending only at those that concern mirrored instances would show more, but that end can move backwards as the mirror grows.

Results have a chain of their own, because the build records of a three-day cut must not delay an alarm. It starts only when a client has an open want for that site.

## Not built

- The direction from headquarters to a site. The site's scheduler would have to import early events, and a chain would have to apply the exports.
- The cost at 3,000 sites is not measured, because emulated sites have no index from which to send priority events.
- A second, metered route.

## Behavior in rare cases

- The first 128 KiB of early events may take the whole link. They are synced on three nodes, or on two of three, before they are readable.
- A stale read omits unreachable early events, or gets `unavailable` if it continues at a version that can have been early.
- A removed prefix keeps its priority until the site has caught up. After a restore, later events have priority once the mirror has reached the restore.
