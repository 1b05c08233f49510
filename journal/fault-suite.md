# Fault suite

## Problem

The unit tests and the simulation share their authors' assumptions, and neither runs the client, the two APIs, real
sockets or real files. The promises needed a check that sees only what clients see. `test/checker` was written apart
from the product, from the promises and the public API, and imports only `api`.

## Promises

docs/guarantees.md has their limits. The names are those of the checks.

| Source | Promise | Checks |
| --- | --- | --- |
| Customer | An acknowledged append survives any minority. | `durability` |
| Customer | Versions have no gaps and one order everywhere. | `gapless`, `one_order` |
| Customer | A wrong expected version is refused. A retry is never a copy. | `linearizability`, `no_duplicate` |
| Customer | A reachable majority accepts appends. An unreachable owner never acknowledges. | `availability`, `ownership` |
| Customer | Remote readers see a prefix. Headquarters replays everything. | `remote_prefix`, `delivery` |
| Customer | One terminal event per run. One live run per want, and by design per partition. | `one_run_outcome`, `one_live_run` |
| Design | A refusal wrote nothing and never will. Only documented errors occur. | `refusal`, `no_phantom`, `error_codes` |
| Design | Appends are atomic. Seals are final. | `atomicity`, `seal` |
| Design | Own reads and refusals are linearizable. Remote reads never move backwards. | `linearizability`, `monotonic_reads` |
| Design | Merged cursors hold on every node. Subscriptions have no gap. | `merged_order`, `subscription` |
| Design | Commit times never decrease and ignore one wrong clock. | `commit_time` |

[audit.md](audit.md) adds further checks. Not checked on histories: job processes (only their events) and restores. Process kills keep the page cache,
so a missing fsync is invisible here.

## Decisions

**Each attempt signs its events.** Metadata may differ between retries, so it carries the operation's ID. The final log
then says which attempt wrote each event. That makes "a refusal wrote nothing" exact although a later retry stores the
same IDs, and removes every unknown outcome from the search.

**The final log is the reference.** A read is recorded as position ranges with a sum of event hashes, and must equal
what the final log predicts for its request. Rounds that heal and check every minute were rejected on paper: the network
would be whole once a minute. Instead operations are streamed from disk, in groups of three streams that end after 100
operations. The price is that a wrong answer is reported only at the end, and that the check's memory grows with the
largest realms' events. A history took 9.6 MB for 54,000 events.

**Porcupine needed pruning.** The first model had the stream lengths as its state, and I expected groups of 100
operations to be trivial. In the first run, groups of 54, 68 and 83 operations were undecided after 2 minutes each, and
one 20 s plan was still being checked after 9 minutes. During an outage dozens of reads and refusals are concurrent;
after one premature write the search tries all their subsets. Writes now go in log order, and a write is illegal while
it precedes an operation that no later state explains. The same plan then took 25 s including its 20 s of load. A
timeout of the search counts as a violation.

**A fault stays until the realm acknowledges.** With only a bound on the gap between acknowledgements, any fault shorter
than the bound could hide a stuck realm. Three of four minority faults now last until a new append succeeds.

## Planted bugs

Each was planted in a copy of the product. One run each, on a loaded machine.

| Bug | Random faults, 20 s | After aiming the faults |
| --- | --- | --- |
| Read without ReadIndex | `linearizability`, `monotonic_reads` | |
| Event IDs are checked for the last 500 positions only | `no_duplicate`, `linearizability` | |
| Commit times use the leader's own clock | `commit_time` | |
| A forwarded append without an answer is called `owner_unreachable` | missed | `refusal` in the 20 s plan |
| The client reports its last refusal after an unknown attempt | missed | `refusal` in 50 s of outages; still missed by the 20 s plan |
| A known-damaged node votes | missed | `TestEmptyOldAndLaggingNodesWaitForTheNodeWithTheLastCopy`; in 50 s of disk faults and outages, a node never recovered; still missed by the 20 s plan |

The misses had one cause: the dangerous state lasts milliseconds or needs three faults in order, so random timing rarely
meets it. Three faults now aim at those states. A link loses one direction for a second before it is cut. Disks are
slowed before a majority is killed. Two nodes lag, two others lose their disks, and the fifth stays down past the grace
period. That last case was also missing from the scripted tests.

## Results

No violation by the product was found. The only wrong reports came from the checker: the undecided searches above, and
its HTTP client taking `"metadata": null` for stored bytes. The host had 32 cores and a load average of 80 to 270.

| Seed | Nodes | Faults for | Faults | Events | Longest time without an acknowledgement |
| --- | --- | --- | --- | --- | --- |
| 1408837859 | 20 | 100 s | 235 | 93,122 | 2.7 s |
| 3077913174 | 20 | 100 s | 255 | 91,383 | 4.5 s |
| 1255596615, many large events | 10 | 180 s | 421 | 80,715 | 4.1 s |
| 1200535270, disks, outages, clocks and links | 10 | 180 s | 270 | 317,074 | 1.4 s |
| 3595859038, with aimed faults | 20 | 150 s | 302 | 320,991 | 4.7 s |
| 1360274934, kills and links | 205 | 40 s | 112 | 171,458 | 1.6 s |

None of these runs reached the 524,288 events per log at which an index is first written to a file. The scripted damage
test does, and a default soak does after about 20 minutes.

## Plans that do not share the host

After a second extended plan was added, one run under the race detector failed `prompt_refusal`, with refusals of 3.1 to 3.4 s.
Local appends took up to 4.1 s in the same seconds. The suite alone had 64 to 135 runnable threads on 32 cores, with about
40 instrumented commands running at once, and other work ran beside it. With one extended plan among the others it was still 59 to 100.
Both now run by themselves, with unchanged limits, loads and seeds. The highest sample is 51, and the suite takes a minute longer.

**A review did not confirm that the suite's own load was the cause.** The plan ran under the race detector on 20 cores, beside the other plans as they were
before this change. Each cell is one run, with the slowest of 83 refusals in ms:

| Beside | 81a38e8 | 95b9fa5 |
| --- | --- | --- |
| Only each other; tmpfs | 3 | 4 |
| The other plans; tmpfs | 17 | 13 |
| The other plans; ext4 | 8 | 18 |
| Two copies of the other plans; ext4 | 5 | 19 |

In the last two rows, 81a38e8 started its load 30 to 45 s later and met less contention. All plans passed. So there is no sign of a regression, but 50 to 100 runnable threads
do not explain 3 s either. Two of the late refusals ended 40 ms apart in two realms that had no link, which points to a stall of the host or of the test process
rather than of a node. Its source is unknown, and the history of the failed run was not kept.

### It failed again while running alone

With the code of a988a4a, one of the runs under the race detector had a refusal after 3.01 s, with nothing else on the machine.
So running the plan by itself did not fix it. From about second 7 to second 14, requests to both realms were slow, including local appends and stale reads.
No node logged an election, and the test process never went over 0.3 s without a call in that period. These calls began between seconds 8.4 and 12.5:

| Median; slowest, s | Go client | Unary gRPC | HTTP |
| --- | --- | --- | --- |
| Refusals as `owner_unreachable`, which need no disk | 2.47; 3.65 | 1.49; 3.25 | 0.05; 0.12 |
| Other appends | 1.96; 4.90 | 1.18; 4.74 | 0.04; 2.12 |
| Stale reads | 1.02; 4.14 | 0.94; 2.55 | 0.08; 2.23 |

Most HTTP appends committed promptly, so a stalled disk does not explain it, and neither does the forwarding logic. Most of the delay is on the shared gRPC connections.

### One cause of delay

Nineteen runs of eaad2ed under the race detector logged every append slower than 150 ms. In about half of them there were some, and nearly all
began between seconds 6.1 and 7.3, in both realms at once. So the trigger was a timer, and not the host.

Wrong guesses: TCP pacing (`ss` showed over 100 Gbit/s on every connection), and a pause of the race detector in the test process (its execution
trace and its profile were level). Traces of the nodes showed the cause. The silent link times out at that moment on the two nodes that carry it, one
per realm. The forwarded appends that wait for it then spun in `Stream.Read` of hashicorp/yamux until their streams were closed. These nodes went from about 50 ms of running goroutines
per 200 ms to 1,200–1,800 ms.

gRPC suffers more because its writer calls `runtime.Gosched` before it flushes a small frame, which puts it behind all spinning goroutines.
On one node that cost 530 ms in total, against 70 ms of scheduling delay for all HTTP handlers. The slowest append of these runs took 0.4 s; the 3 s were not reproduced.

| Multiplexer | Runs with a spin | Preemptions in `Stream.Read`, per affected node |
| --- | --- | --- |
| hashicorp/yamux | 2 of 4 | 65–145 |
| libp2p's, which [replaced it](links.md) | 0 of 4 | 0 |

### It failed again without the spin

With the new multiplexer, one run under the race detector on a heavily loaded host had refusals after up to 5.4 s, between seconds 10 and 21.
So the spin is not the cause of the long delays, or not the only one. The history of that run shows:

- Single gRPC connections stalled for 2 to 6 s, in both realms, and resumed at different times. Reads and local appends stalled with the refusals, so the client's congestion window is not the cause.
- Both directions stalled, independently. One append was committed after 0.1 s and answered after 4.6 s. A later one on that connection was committed only after 2.8 s.
- A few HTTP calls also took 4 s, while most took about 0.1 s. The test process never went 250 ms without a call.

This fits rare stalls of single threads or packets, which delay one HTTP call but all calls on a shared connection. The kernel had no TCP memory pressure and no queue drops.
Nine further runs were set to save an execution trace and `ss -ti` at the first slow call after second 8, and none had one.

### The delay is in the test process

All parallel plans ran their clients in one process. With a flight recorder in it, and a load average of 200 to 300 on 32 cores, appends took up to 3.8 s.
Copies of the plan in processes of their own had none above 1.2 s during the same minute, and neither had three copies that shared four busy cores.

In the trace's 10.7 s, 12,330 goroutines appear. The process's threads waited for a core about 15 times as long as they ran, each holding one of the 32 Ps, so the Ps were busy
82% of the time. A goroutine that the network had woken waited 2 ms for a P at the median and 312 ms at the p99. Eight collections
blocked goroutines 7,417 times as mark assists, and such a goroutine then waited up to 1.1 s more. A gRPC connection has one reader and one writer, so each of their waits
delays all its calls, while an HTTP call has a connection to itself. That explains both realms at once, both directions, and the difference between the interfaces.
The earlier history agrees: in its second 15 the open-loop generators, which need no network, started 13 of the reads and local appends, against about 90 in most seconds.

Then the plan ran twice at the same time on the same six cores, each with its own nodes. These are its appends that began after second 9:

| Clients | Appends above 1.2 s, in each of four runs | Result |
| --- | --- | --- |
| In one process with those of six other plans | 288, 218, 120, 280 | Slowest 8 to 23 s; all four failed `prompt_refusal` |
| In a process of their own | 0, 0, 0, 0 | All four passed |

So the test measured its own process, and this failure is not one of the product. The plan now starts a child process, with the same limits, load and seed, and still runs beside the others.
Wrong guesses: BBR's probe of the round trip after 10 s (the check itself begins at second 10), and a lack of CPU time for the nodes.

This does not explain the failure of a988a4a, whose plan ran alone. Its delays began when the old multiplexer's spin did, but 3 s were never reproduced with that spin.
