# The standby, and what sites do after a promotion

[The promotion itself](promotion-in-place.md) exchanges two logs. This entry covers the rest: finding the new headquarters, fencing the old one, and losing no site event.

## Invariants

1. A history is *superseded* if a lineage contains it and a later incarnation is a promotion (`Lineage.Supersedes`). Every refusal, fence and automatic resolution uses that one predicate.
   A promotion is marked by the prefix of its incarnation ID, so lineages kept their encoding, and a restore from an older backup still needs `fork resolve`.
2. A fenced realm changes no log, watermark or archive. The state machine enforces that when it applies a command, so a handover has one final end.
3. No deletion permit passes the standby's watermark. So a site still has whatever the standby lacks.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who may fence? | Whoever has the lineage that a node of `hq` has signed. Sites commit it through Raft and pass it on | Trusting a site lets a stolen one stop the fleet. Asking the standby fails in the partition that matters. A hash commitment needs a replicated secret and its renewal |
| How does a linked site learn of it? | It dials the other data centre only while its link says that the standby is not linked | Constant probes cost 3,000 sites a TLS handshake every few seconds. A second idle link doubles the connections |
| One list of addresses or two? | Two, each with its own dialer | In one rotation, five dead addresses delay a node by up to 7.5 s |
| Events that a site has deleted | The permit asks the standby for its mark, and checks the chain hash | Fetching them from the archive trusts a store that may be lost with the data centre, or that the old headquarters still writes. The cost: no site deletes while the standby is away |
| How is the lag measured? | The age of the last offers of all origins that the standby has committed | The age of the newest event is wrong for an idle site or a backlog |

## Wrong guesses

- Headquarters first mirrored the standby's own log, like any realm that dials. Each new standby would then have given unfiltered consumers a lost range.
  Listing it as an empty mirror was wrong too, because the scheduler takes its realms from that list. Now it is only a link.
- A site committed a promotion only when it opened the link. After a failed commit it would never have resolved the fork. It now repeats the commit while the link lasts.
- The first probe only exchanged claims, and a second dial followed. Now the probe is the dial. That saves a handshake by design, but the host was too noisy to show it: 6.6 to 46.7 s, against 7.9 to 14.1 s.
- The standby's link was packed like an uplink. With 1,000 emulated sites at 50 events/s, the node that carried it used 2.0 cores and other storing nodes 1.0 to 1.1. Packing was 0.57 cores of the 0.95 for that link.
  It is off now. One run each with 200 sites showed no lower CPU time of all nodes (28.3 against 25.7 s), and half the peak memory (272 against 511 MB).
- Finding an origin's offer was linear in the offers of a link, which is quadratic for a standby. An index replaced that before it was measured.

## Measurements

`realmlog bench promotion --nodes 1 --tls --events 5000 --baseline 5s --rate 50 --rtt 600ms --link-mbit-s 2 --cause CAUSE`, with five nodes in each data centre.
The 32 cores were shared; the table has the load average at each start. Times are seconds from the start of the command. Every run verified every site event.

| Cause | Load | Appends | Replays | All ship | All follow | Longest pause of appends | Own events lost, s | Resent ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| kill | 77 | 0.5 | 0.6 | 3.7 | 5.5 | 0.6 | 0.19 | 1 |
| kill | 161 | 0.9 | 0.8 | 3.6 | 5.0 | 1.0 | 0.11 | 1 |
| kill | 146 | 3.7 | 3.7 | **15.7** | 13.0 | 5.0 | 0 | 1 |
| kill, `--events 50000 --outage 5s` | 126 | 1.6 | 1.8 | 4.0 | 5.7 | 3.1 | 5.1 | 1 |
| partition | 77 | 1.7 | 1.4 | 8.3 | 9.7 | 0.6 | 7.0 | 1 |
| partition | 164 | 0.7 | 0.9 | 7.9 | 9.5 | 0.6 | 7.6 | 1 |
| partition | 195 | 0.8 | 0.8 | **14.1** | 15.8 | 2.3 | 8.1 | 1 |
| partition, the probe is the dial | 322 | **32.7** | 27.3 | **46.7** | 46.2 | 6.1 | 36.1 | below 1 |
| partition, the probe is the dial | 500 | 2.3 | 2.4 | 8.0 | 9.4 | 1.6 | 8.5 | 1 |
| partition, the probe is the dial | 347 | 1.4 | 1.5 | 6.6 | 7.8 | 0.4 | 8.2 | 1 |
| planned | 118 | 1.0 | 1.1 | 3.9 | 4.0 | 1.4 | 0 | |
| planned | 153 | 0.7 | 0.8 | 3.5 | 3.8 | 1.4 | 0 | |
| planned | 245 | 7.2 | 7.2 | **36.1** | 20.3 | **10.3** | 0 | |

A partition is slowest by design: the command starts at the cut, so it includes the time for headquarters to miss its standby and for a site's next probe. The slow planned run received 4% of its events twice.

Three-node sites at 100 events/s and 50 ms, at a load of 118 to 229, needed 10.0 s after a kill, 11.9 s in a partition and 8.0 s as planned, with a pause of 5.2 s. Their resent ratio was 1.05.
At the default 750 events/s per site the load generator itself stalled on that host.

With 1,000 emulated sites at 50 events/s and a packed link, the lag reached 5.9 s, appends worked after 2.2 s, and the sites sent exactly what the standby lacked.
The chain's 3,000 sites and 300,000 events/s are not measured. The likely limit is the one node at each end of the link; the sending one reads most mirrors from its peers.

## Behavior in rare cases

- A site without a link dials both data centres. One with a link asks the other every 2 s, or 10 s in a fleet of over 64, while headquarters reports no link to its standby.

## On an idle machine

`realmlog bench promotion --nodes 3 --tls --rtt 600ms --link-mbit-s 2 --baseline 3s`, at d237a58b, on 32 cores that ran nothing else. Every run verified every site event.
Forty real sites have `--rate 50 --events 2000 --cause CAUSE`, and the others `--sites 0 --emulated-sites 3000 --events 100 --streams 20 --rate 5`.

| Seconds, three runs | Appends | All ship | Longest pause of appends | Own events lost | Largest lag of the standby |
| --- | --- | --- | --- | --- | --- |
| 40, kill | 0.51, 0.49, 0.54 | 3.3, 3.3, 3.3 | 0.6, 0.6, 0.6 | 0.22, 0.21, 0.22 | 0.5 |
| 40, partition | 0.71, 0.50, 0.46 | 3.8, 4.6, 4.7 | 0.4, 0.2, 0.2 | 8.6, 7.5, 9.5 | 0.5 to 0.7 |
| 40, planned | 0.86, 0.76, 0.85 | 3.4, 3.4, 3.5 | 1.2, 1.4, 1.1 | 0 | 0.5 |
| 3,000, kill | 1.0, 0.8, 1.6 | 14.3, 14.1, 13.8 | 1.3, 1.1, 1.9 | 0.06, 0.15, 0.14 | 1.4 to 1.9 |

The sites sent exactly what the standby lacked. The 3,000 sites had a twentieth of the chain's load.

## Large outputs in the pause of a planned switch

An independent tester finished an 18 MB output just before `promote --planned`, at 16 Mbit/s. Appends paused for 10 to 13 s in 3 of 4 runs. The catch-up before the fence used the link's
last advertisement, which lacked that output's record. The standby now asks for the ends, and three runs paused for 0.44 to 0.50 s.
Builds that keep outpacing the link still paused appends for 8 to 13 s before that change, which does not address them: the alternatives are to lose their outputs, or to stop builds before appends. Neither was built.
