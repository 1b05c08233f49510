# Whole-system simulation

## Problem

The first simulator ran consensus with a state machine that only counted entries. The fault suite runs real processes,
but a killed process keeps its unsynced writes. So nothing tested the store, the mirrors or the scheduler together
under power loss, a rolled-back disk or a failed fsync.

## Design

| Option | Decision |
| --- | --- |
| Run the goroutine drivers under `testing/synctest` | Not built. It has a virtual clock, but the order of goroutines and of `select` is not seeded, so a seed would not reproduce a failure. |
| Write the shipping and disk logic again in the simulator | Not built. A wrong durable mark would be in the copy that is not tested. |
| Move the decisions out of the drivers, and replace only goroutines and sockets | Chosen. It produced `shipping/replica` and `machine.DiskReserve`. |

`test/checker` judges a history afterwards, from outside. The simulator sees the order of committed entries, so it
needs no search: a model of 100 lines evaluates each append when the first node takes its entry. Every applied event,
answer and read is compared with that model at once, and a run stops at the event that is wrong.

One seed has 3 or 4 realms of 1, 3, 4 or 5 nodes, with random site-to-site links and relays, and three phases:

1. 10 to 40 s of faults under appends, retries, reads and builds. At least one uplink is always cut.
2. All uplinks are cut and a bare majority of each realm is repaired. It must acknowledge an append and replay
   everything that the realm has ever shown, mirrors included. (A realm with untraceable rollbacks is first repaired
   whole, because those and an absent minority together exceed the stated bound.)
3. All nodes are repaired, and one uplink at a time is up for 10 s. Every want, run and taint must end, and every node
   must replay every event.

Not simulated: sockets, TLS and multiplexing; the background block encoder; the pacer and the link balancer; waiting
reads; the worker's subscription; restores and forks. Membership changes run with consensus alone. The choice of a peer
for a snapshot, the loop over forwarding routes and the adoption of a dialed link are simplified stand-ins.

## Cost

| Step | CPU per seed, on a loaded host |
| --- | --- |
| First version, 24 seeds. 22% was scrubbing the tail file, and only 3 seeds transferred a sealed block. | 1.8 s |
| Less scrubbing, but a 256 KiB event now and then, which seals a block; 100 seeds | 1.8 s |
| Fewer large events, a larger block cache, half the scheduler rounds, a heap ballast (not measured apart); 600 seeds | 1.15 s |

**A mistake that cost five minutes of a shared host.** The first run of 600 seeds grew to 107 GB. The guess was a
message storm in one seed; a limit on bytes per virtual second never fired, and stays as a check. The cause was
`t.Cleanup`: a parent test keeps its parallel subtests, and each kept its closure and so its whole run. Eight seeds at a
time now take about 1.1 GB.

## Planted bugs

`experiments/planted-bugs/run.sh` applies each patch and runs seeds 1 to 40.

| Bug | Seeds that fail | Check |
| --- | --- | --- |
| Acknowledge before fsync | 14 | `one order` 9, `durability` 4, `append outcome` 1 |
| Skip the ID check after a restart | 37 | `one order` 29, `append outcome` 8 |
| Read without ReadIndex, on the leader only | 2 | `linearizable read` |
| Vote while known damaged | 35 | `damaged voter` |
| Commit a watermark held by one node | 24 | `watermark durability` |

Two checks were too weak at first:

- The vote passed all 40 seeds. The check trusted the damage flag in the message, which the bug also omits, and in 40
  seeds no such vote lost an entry. It now asks the sender's own state.
- The watermark failed 1 seed. The check opens each mirror as a power loss would leave it, for 3% of the watermarks.
  It now also runs whenever the nodes' own reports show no majority.

## Faults found

The first 2,200 random seeds found no fault. These three came from reading the code against Linux, and from the directed tests that
fail each disk operation of a node in turn.

1. **An event log reported data as durable that a failed fsync had dropped.** Linux marks the pages clean. The restarted
   process read them from the page cache, synced nothing, and a later power loss took them. The WAL handled this; the
   event log did not. `vfs.Memory` hid it, because its failed sync had no effect. With Linux's behavior in `vfs.Memory`,
   a realm of one node committed a watermark that no disk held, and an intact follower became known damaged. `Open` now writes
   the tail file and the unsynced blocks again.
2. **A node with a permanently unwritable log could run forever.** After a failed fsync in a snapshot fetch, a truncation
   or a repair, the caller took the error for one of its source and retried. The hint was a wrong simulator: an injected
   power loss went unnoticed in the same way. The store now checks its logs every 2 s and exits.
3. **A segment was closed between its write and its fsync.** Linux keeps a writeback error in the inode and may evict an
   inode that nobody has open. Unsynced segments now stay open, at most 32 per log. This one is argued, not reproduced;
   its test checks the descriptors.

Not changed: a sector that returns EIO on every read, in the WAL or in the tail file or last segment of the own log,
keeps the node from starting until its directory is emptied. Taking EIO for damage would let a transient error discard
an intact WAL.

## Faults found by 100,000 seeds

At commit 9b64811, 32 seeds failed. None lost an acknowledged event. All but the first
cause need a minority that keeps running with its faults, so stopping the minority hides them.

| Cause | Seeds | Fix |
| --- | --- | --- |
| A node fetched its own log up to its checkpoint, and the fsync failed. The next boot found the log in the page cache, confirmed, and never synced it. A power loss then damaged a node that counted as intact. | 1350420, 1353814 | `Restore` syncs both logs. |
| The leader committed with a bridge node and did not reach a restarted voter. That voter stayed unconfirmed, so it reported no mirror, and it had the last copy of one. | 1317139, 1326487, 1339543, 1343703, 1349406, 1356790, 1357582, 1365266, 1373022, 1375264, 1375480, 1404242, 1406334 | Leadership moves to a follower that reaches the voter. |
| In the same topology, the voter could not record that it had space again. With the full leader, no majority seemed to have any. | 1330595, 1347606, 1371035 | The same. |
| The leader's apply was blocked, and the link from its only follower dropped large messages, forwarded appends included. | 1327206, 1339846 | The same; also, a task of more than 10 s counts as a stall. |
| A leader with a full WAL counted itself as receiving, and could not transfer to an unconfirmed follower. | 1331878 | The delivery check judges the leader's disk like a follower's. |
| A follower with a full disk counted as receiving, which hid that the leader's links to two healthy ones dropped large messages. | 1317937, 1346934, 1354357 | Such a healthy follower is a reason to step down. |
| The followers had the needed entry, the leader lacked their acknowledgements, and each retransmission was too large. | 1397407 | The check uses `Match` instead of the reported last index. |
| The node with the longest log reached a majority only with a damaged node or a full disk. It could not win, but was present, so its rejection blocked the unconfirmed majority. | 1351159, 1395578, 1397015, 1406770, 1406937 | A node is impaired unless it reaches a majority that can vote. |
| A full disk extended every campaign to 15 s, which is as long as a leader with a wrong MTU abstains. That leader won every time. | 1371524 | A campaign does not wait for a disk that cannot finish within it. |
| After a power loss every election needed the vote of a 6 s disk. Meanwhile a candidate on the other side of a bridge node started a higher term, so each winner was already deposed. | 1398702 | A voter grants no other PreVote while its candidate may still wait for a disk. |

A fix changes the random sequence, so a seed that passes with it proves little: the added fsync alone made 14 of the first 22
pass. Each fix was therefore also enabled in the middle of the unchanged run, 20 s into the second phase (the fsync, for
one boot). All 32 seeds fail without that and pass with it.

`TestMajorityProgressesBesideAFaultyMinority` concentrates such faults. With independent faults per link, it failed 4
of 2,000 seeds before these fixes and none of 30,000 after them. With a bridge topology in every seed, it failed 13 of
1,000 before and 2 of 10,000 after:

- A stalled disk granted PreVotes but no votes, so campaigns began too early and then waited 15 s. It now grants neither.
- Of seven nodes, two that needed an 8 s disk took turns as leader. Nodes that reach both sides now campaign first.

With both, none of 16,000 seeds fails. Probes alone took a flapping link for a partition, so a heartbeat response now also counts as contact.

Options not chosen:

- Let an unconfirmed node serve its mirrors. It does not know the current fences, and it would still refuse its clients.
- Transfer only to a follower that reaches strictly more voters. In a tie the cut-off voter would stay unconfirmed, so
  ties transfer too, with exponential backoff.
- Count withheld votes again on each tick. With it seed 1371524 passed, but a voter that registers during a campaign
  has spent its vote, and the next campaign was still 15 s away.

**One of these fixes weakened safety.** A node with a full disk counted itself as able to vote, but its peers did not.
With one node down and two full disks, an intact and connected node was therefore impaired, while the grace period kept
running on the full ones. Once they had space, a pause of 1 s let them elect a leader without it, although one of them
was silently rolled back. A node now judges its own disk as its peers do.
`TestStaleMajorityDoesNotOutvoteAnIntactNodeAfterFullDisks` fails 4 of 4 seeds without that. The random runs could not
find it, because they never combined an untraceable rollback with a full disk.

`TestRandomFaultsCombineRollbacksWithFullDisks` now does, in both simulators. It is a test of its own, so other seeds keep
their runs. A full disk makes a node absent, so within the fault bound only a rollback victim stays full, and any other
node for at most 1 s. The fault above needs a further node that is full for longer, and still has only its directed test.

## One read error discarded a durable mirror

At commit 1130f9d, seed 2412521 of another 100,000 failed `watermark durability`. Three of five nodes had synced and
reported position 183. One read on one of them returned EIO, which lists the block as damaged. The block was above that
node's watermark, where no peer need have a copy, so the node truncated its intact mirror to 139. The watermark was
already in flight, and committed with two copies. A snapshot installation truncated the own log on the same evidence.

Both now call `ConfirmDamage` first, which reads the segment again by the rule of `vfs.SalvageFile` and clears intact
blocks. With only that change, the seed has the same trace up to the violation, and passes.

| Option not chosen | Reason |
| --- | --- |
| Repeat every failed read | Each read of a bad sector would wait 300 ms, and a needless repair is harmless. |
| Never truncate for damage | An uncommitted block may have no other copy, and the mirror would stop there. |

Confirmed damage still drops the blocks after it. That node has lost data, and counts toward the fault bound.

## Damage across the watermark was neither repaired nor discarded

At commit 653f800, seed 3365725 failed `delivery`. One node had received 220 events of a mirror, and booted with
positions 1 to 139 damaged. Its peers had 20 events and committed the watermark 11. A repair needs a peer with the end
of the range, and a truncation needed a range that starts above the watermark and a readable watermark. So the node
could not replay 11 committed events while the uplink was cut. No event was lost.

A confirmed range is now discarded if it *ends* above the watermark and starts above the verified prefix. Below the
watermark that drops only events that are already lost on this node. The seed passes with only that change.

That left two cases, in which the node's reads of the block waited for the uplink or a restart. The range could overlap
the prefix that the running process had verified. And only the start of a transfer discarded damage, which a cut-off
realm never reaches. Now damage beyond the watermark starts a new attempt after 5 s, and is discarded also if it
was verified, or is in an archive. `TestDamagedBlockAcrossTheWatermarkIsFetchedAgainWhileCutOff` failed before that.

Truncating a verified prefix could shorten the result of a read in progress.

| Option | Decision |
| --- | --- |
| Fetch the committed part of the block first, and replace the end of the log atomically | Not built. It needs a third kind of transfer, in the store and in the simulator. |
| A read-write lock per mirror | Not built. A merged read would hold up to 199, and a slow one would block the writer. |
| Count such truncations, and repeat a read during which the count changed | Chosen. It costs two atomic loads per page. |

## A truncated WAL file looked like a torn write

At commit 653f800, seed 3368254 failed `one order`: a committed event was replaced. The first guess, the wider
definition of an absent peer, was wrong. Three of five nodes had the entry, and a partition cut off two of them. On the
third, a large record had extended its WAL file to 263,135 bytes, beyond the size in the file's header. The file was
truncated to 200,365 bytes, which passed the size check, so `Open` dropped the synced record as a torn write. A peer
had witnessed the later state, but a power loss came before either node had persisted that. The node then won an election.

`Write` now replaces the empty file by one whose header covers the record. The cost is one more file creation for a
record that is larger than its file. `TestTruncatedRecordLargerThanAFileIsCorruption` fails without that. The seed
passes too, but its trace differs before the fault.

| Option not chosen | Reason |
| --- | --- |
| Count truncation as an untraceable rollback in the simulator | Every other truncation is detected locally, and this one can be. |
| Extend the file and rewrite its header | It needs as many syncs, and a crash between them leaves a file longer than its header says. |
| Persist each witnessed version at once | A write per message, and no reachable peer need have witnessed the last record. |

## Reading against etcd/raft v3.7.0

No mismatch. What was compared:

| Concern | Result |
| --- | --- |
| `MsgStorageAppendResp` is delivered before the disk has the entries | Safe. `send` routes every acknowledgement and vote, also the leader's to itself, through the responses that the core holds until the fsync. |
| A ReadIndex request is repeated with the same context | Safe in this version, which confirms reads by its own counter. A version that keys them by context could confirm a later read with an old heartbeat. |
| The buffer of `Propose` is reused | Safe: `appendEntry` clones the data. That is not a documented promise, so check it on an upgrade. |
| `resetProgress` changes the local configuration four times | Each change may commit, but the placeholder keeps the quorum from shrinking. It aborts a transfer to that follower, which the next tick notices. |
| An acknowledgement is released for an entry that a later term replaced before the write | The same as a delayed message. |

## Tests that their authors corrected

Git has only the corrected version of each, so they were judged by reading and by mutation.

| Test | Verdict |
| --- | --- |
| Stalled leader disk | Strict. It fails without the transfer, with a transfer after 8 s, and if apply waits for the local disk. |
| Node of another realm ID | Strict. It fails if any realm ID is accepted, and if an empty node joins on one answer. It now also requires a commit and the foreign node's unchanged ID. |
| False damage flag | Too weak: it exempted added nodes forever. The exemption now ends at their first durable confirmation. The check catches an epoch that is sent before it is durable. |
| Salvage from one survivor | Weaker than its first form: it adds a write and does not require that last event. It matches the limit in `docs/backup.md`, which concerns the loss of a majority. A new test requires every acknowledged event once the realm has been idle for 4 s, and fails without the idle write of the commit index. |

## 2027-01-08: three rounds of seeds on separate machines

- e6ebb12: 130,680 seeds, 11 failures, all errors of the checkers.
- 94bada9: 100,096 passed, 4 failed. Two were data loss, also in the release: a deleted WAL file that held the last
  entry left no gap and passed as a released file. `checkFold` now compares with the last summary. Two were liveness:
  a recycled WAL file kept an invalid sector, so a later torn write looked like a damaged tail.
- 03a9a2d: 101,497 passed, 3 failed. **Not explained, not fixed:**
  - 9102001360 ([since fixed](recovery.md#a-higher-epoch-is-no-proof-of-a-rollback)), `TestRandomFaultsCombineRollbacksWithFullDisks`: false damage flag. site-2 boots twice as a copy,
    catches up, leads, and is restarted; site-3 then reports a later state of its disk. It does not come from `checkFold`.
  - 9101102358 and 9100802361, `TestReadersResumeAcrossRestoresAndResolvedForks`: a reader never gets the last
    history; not every node gets whole mirrors. Both, and 3882970859 below, were [fixed later](restore-checks.md#three-rare-failures).

Fault runs on separate machines at 94bada9: 18 of 20 clean. Not explained: with seed 3882970859 a named consumer
stopped after a restore with `wrong_expected_version` (56 against 57); one soak with retention, storage nodes and
groups did not finish its final replays, and a site logged `events_deleted` when shipping.

## 2027-01-09: what a seed costs

Three rounds on eight cores had no failure: 55,851 seeds at 9fc64ee, 12,299 after the [split of the core](core-structure.md), and 17,881 at 95adf03.
That is short of 100,000 on one commit. Each test got the same CPU time, so three cheap ones have about three quarters of the seeds.
The rates are from one process per core on a busy host. The pattern `RandomFaults` omitted the last two tests, so `make soak-simulation` no longer has a pattern.

| Simulation | Seeds per core-second |
| --- | --- |
| Consensus alone; with rollbacks and full disks | 5.6; 3.2 |
| Absent nodes with damage | 6.4 |
| Fleet; with rollbacks and full disks; during an upgrade | 0.86; 0.77; 0.89 |
| Exports | 1.2 |
| Placed mirrors; archived mirrors | 0.66; 0.49 |
| Deletion; with filtered copies | 0.25; 0.35 |
| Restores and resolved forks; drain of storage nodes | 1.5; 1.0 |

A round at 5c6ee76 passed 48,570 seeds before it was stopped, half of them for consensus alone and a fifth for absent nodes. Smaller rounds before it found
a [leak at a relay](exports.md#two-faults-of-relays) and a [node that did not start](event-log-recovery.md#an-events-payload-kept-a-node-from-starting), both with filtered copies and deletion.
