# Retention

## Problem

Nothing was deleted, so a site's disk was full after about three months at its peak rate, and its ID filters outgrew memory long before.
Deletion must keep versions, seals, "a retry never creates a duplicate" and builds, on nodes that delete at different moments, restart,
lose their disks and are cut off. [The manual](../docs/retention.md) describes the result.

## Where the checkpoint lives

| Option | For | Against |
| --- | --- | --- |
| In the Raft manifest | Simple | It has gigabytes after some years |
| Files that each node derives | Nothing crosses the uplink; can be merged incrementally | Needs its own transfer, repair, scrubbing, backup and archiving. All nodes must derive equal content before the floor commits |
| **Events of the own log** | All of those exist already. Only the leader derives it, so its policy need not be deterministic | Each deletion writes and ships all pages again, replays show them, and a cold lookup decodes a block |

Only the last was built. A deletion waits until it frees twice the checkpoint, so pages are at most half of the log.
A site that is restored from its mirror or the archive finds the checkpoint there without further code.

The floor has to be replicated, because an interval also refuses IDs that were never stored. A node that still had the files would accept them.

## What failed

| First version | Found by | Now |
| --- | --- | --- |
| A node kept installing a snapshot, or waiting for a repair, whose events its peers had deleted since. | Simulation, 6 of 32 seeds | The leader offers its checkpoint to a node with a stalled task. |
| A crash after the skip to a floor made the node count as damaged. | Simulation, 1 of 32 seeds | It votes, and waits for the next snapshot. |
| Files stayed until the next periodic Raft checkpoint. | A process test took 67 s instead of 21 s | A new floor makes one due. |
| A fingerprint took 10.14 bytes. | Its test | The length of an empty value is a bit of another length. |
| Pages about the mirror of headquarters were readable with a grant for the site alone. | Review | They are encrypted with a key from the mirror's chain hash. |
| A consumer of rare events could not resume while cut off: its cursor was below the floor. | Review, then a process test | Each summary has its last position, which proves that a prefix has no deleted match. |
| A node that carried only a link to another site never asked headquarters for deleted events. | A fault run with a direct link | It also asks its peers. |
| A site served deleted events to another site with one round trip per block. | Review, after that run took 4 minutes to settle | Sequential reads fetch 512 KiB ahead: 2 calls for 30 blocks. |

The read-ahead did not shorten those 4 minutes. The slow mirror advanced by about 35 events at a time, which fits checkpoint pages of 8 KiB on a capped link,
but that was not confirmed. That load has only random IDs and deletes all that it can, so pages were a large share of its log.

It was a wrong guess that only a stream's head is needed to forget an ended run. A late log chunk would then start its stream again at version 0.
So the checkpoint keeps the highest number of each scheduler's runs and wants, and every absent stream up to it is refused.

## Planted bugs

`PATCH_SET=retention TESTS=TestFleetSurvivesRandomFaultsWhileDeleting experiments/planted-bugs/run.sh 8`

| Bug | Seeds of 8 that catch it |
| --- | --- |
| Fingerprints are forgotten | 8 |
| Apply ignores the heads in the checkpoint | 8 |
| The build state starts empty at each deletion | 8 |
| A stalled node refuses later snapshots | 2 |
| Files are deleted before the floor is in a Raft checkpoint | 0: the node heals from its peers. `TestNodesThatDeleteAtDifferentMomentsAgreeAndStoreNoDuplicate` catches it |
| A partition keeps only its first and last record | 0. The simulation does not show that the records between them are needed |

The last two are not among the patches. At 4250d2a, 8 of 8 seeds still catch each of the first three. The fourth needs more seeds: 0 of 8 and 6 of 40 catch it.

## Measurements

`TestSiteKeepsToItsBudget` runs one store in its own process, on tmpfs, with `GOMEMLIMIT=1GiB`, which gives the budgets of a 2 GiB node. It has 50,000 streams, UUIDv7s and
one run per 1,000 events. There is no network, scheduler or headquarters; everything counts as archived. The host had a load of 30 to 300 on 32 cores, so rates and restart times are
indications, and CPU time is the better figure. Each was run once.

| Events | Budget | Disk, MB | Checkpoint, MB | Resident after a collection, MB | CPU per event, µs | Events/s | Restart, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 250 million, before any deletion | 10 GB | 7,975 | 0 | 616 | 6.2 | 375,000 | 1,266 |
| 300 million, first deletion | 10 GB | 8,016 | 9.3 | 588 | 8.2 | 307,000 | 549 |
| 500 million | 10 GB | 7,559 | 43.6 | 568 | 8.8 | 250,000 | 539 |
| 700 million | 10 GB | 7,429 | 77.9 | 580 | 8.4 | 285,000 | 580 |
| 30 million, first deletion | 1 GB | 820 | 1.3 | 197 | 7.0 | 129,000 | 691 |
| 100 million | 1 GB | 762 | 14.0 | 205 | 7.4 | 341,000 | 532 |

The run with 10 GB was meant for a billion events and was stopped at 700 million for lack of time, so it checked every version but not the retries and partitions at its end.
It predates the last position in each summary and the cache of encoded pages. Its memory peaked at 1,082 MB, and its restarts took 425 to 1,639 ms without a trend.
The run with 1 GB passed all checks. Deleting costs about 2 µs per event.

| Kept for ever | Bytes, as zstd estimates the stored pages |
| --- | --- |
| An event with a UUIDv7 | 0 |
| An event with a random ID, at 40 to 80 per stream | 9.8 |
| A run that builds a new partition from one input | 173 |

Five years at 750 events/s are 118 billion events. With one run per 1,000 that is a checkpoint of 20 GB, and 61 GB with its copies during a deletion. With random IDs it would be over 1 TB.
A run with random IDs fell from 240,000 to 51,000 events/s once 4 million were deleted. Pages have been cached encoded since; that was not measured again.

### A billion events

A second run, on 6 cores at the lowest priority, passed all checks in 65 minutes. Memory peaked at 1,145 MB. A run costs 166 bytes.

| Events, millions | Deletions in the last 50 million | Disk, MB | Checkpoint, MB | Resident, MB | CPU per event, µs | Events/s | Restart, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 250 | 0 | 7,927 | 0 | 613 | 6.4 | 363,000 | 990 |
| 300 | 1 | 7,973 | 9.9 | 583 | 8.6 | 254,000 | 606 |
| 350 | 1 | 7,775 | 18.9 | 596 | 8.4 | 328,000 | 718 |
| 400 | 1 | 7,859 | 28.0 | 596 | 8.3 | 272,000 | 481 |
| 700 | 1 | 7,304 | 81.6 | 564 | 7.7 | 207,000 | 484 |
| 850 | 1 | 7,129 | 107.9 | 546 | 7.7 | 256,000 | 404 |
| 900 | 0 | 8,748 | 107.9 | 652 | 6.6 | 331,000 | 531 |
| 950 | 1 | 8,681 | 116.1 | 622 | 8.3 | 251,000 | 729 |
| 1,000 | 2 | 7,145 | 132.8 | 530 | 9.6 | 81,000 | 477 |

The counts of deletions follow from the floor. Single phases differ by more than 10% with that count, so the manual compares the CPU time of three phases with three deletions.
The host's load rose to 250 in the last phase. The run writes no archive; the restore of a billion events uses a generated one.

### Fingerprints in groups

With one record per fingerprint, a lookup among 4 million took 0.45 ms, four fifths of it to decode the block. Groups of 64 are stored verbatim, and a lookup reads only its page:
0.064 ms among 10 million (`BenchmarkFingerprintLookup`, one run). That includes the gain of caching pages encoded. The append rate was not measured again.

## The soak with retention

| Symptom | Cause | Now |
| --- | --- | --- |
| The final replays did not finish, and a site logged `events_deleted`. | Two sites that dial each other passed a read of deleted events back and forth. | A site advertises that it reads through its uplink, and is not asked. |
| `TestNothingIsDeletedWhileTheArchiveIsUnreachable` failed once. | Its wait for the budget summed no file, and after a restart the status had positions from before the replay of the WAL. | Both are fixed; 30 of 30 runs with the race detector passed. |
| The first test of the two sites failed 6 of 11 runs, because a cut-off site answered the read. | Probably its block cache. | It restarts the sites and checks any answer; 20 of 20 passed. |
| Seed 1905, of 1901 to 1906: a backward read returned 14 of 15 events. | The page ended before a deleted event, as designed. The check required full pages. | It accepts that if a checkpoint follows the omitted event. It does not know the exact floor. |

## A slow uplink is not a deletion

With a packed archive under the race detector on a starved host, 3 of 17 fault runs got `events_deleted` through a working uplink. Every failure of the call had that code.
Directed tests on real processes reproduced it with an archive that pauses for 9 s, with three responses of 256 KiB that share 0.48 Mbit/s, and with an archive that answers 503.
The first two exceeded the call's timeout of 8 s. A longer one only moves the limit, because any count of reads share a link, so the call now lasts as long as its link, also through a peer.

A failing archive, a recovering or overloaded node of headquarters, a late or replaced link and a silent carrier now give `unavailable`. Only the first of those has a test.
The scheduler treats both codes alike, so that an outage of the archive stops no more builds than a cut link does. The 17 fault runs were not repeated.

## Reads of deleted events stopped shipping

The operations test got a downlink of 1 Mbit/s for another purpose. With its three readers, a mirror then made no progress for two minutes, in 4 of 4 runs and in either
direction. Responses share the bulk connection with both transfers, and have no credit window. A goroutine dump showed callers waiting and no server running: the
responses were in socket buffers, and each timeout added another. Without that timeout, 30 concurrent reads at 2 Mbit/s still delayed both mirrors by 21.6 s, until nearly all were answered.

A link now has one such call at a time, so a transfer waits for at most one response of 1 MiB per round trip. A third connection would isolate them better, but changes the handshake.
The cost is that a slow archive request delays the other deleted reads of that site. Continuous readers still take most of a slow downlink: the same test step took about 110 s, against about 20 s without retention.

## Not built

- A filter for fingerprints. It would need more than a byte of memory per deleted event.
- A new site that starts at the floor of headquarters. The checkpoint would have to be filtered by the exports.
- Deletion of what headquarters has confirmed but not archived.
- Expiry of partition records and of the heads of users' wants. They are what grows with time.
