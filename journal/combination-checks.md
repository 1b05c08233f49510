# Checks of combined features

Placement, the archive, retention, exports and resolved forks each had tests of their own. Few tests had two of them, and the fault class
`restore` replaces the load with conditional appends, so no filtered, backward or listing read had followed a restore of placed or deleted logs.

## Options

| Option | Result |
| --- | --- |
| Combine the flags of `TestSoak` | Used. With placement, storage nodes, TLS, groups and long replays it found nothing; with `restore` it found faults 3 and 7 to 9, and with `-export-half` fault 10. |
| Give every fleet of the existing tests storage nodes | Tried once after fault 7. Only two tests that count nodes failed. |
| Give the class `restore` the whole load | Not built. The checker compares each answer with one final log per realm. |
| Only operations that lose no event of a model | Used: `TestRandomOperations`. Any read on any node must then equal the model, which needs no history. |

The operations are restores from a file, an old file, a mirror or the archive, forks, lost disks, replaced members and `verify`. Three readers send random
stream reads, listings and replays meanwhile, and one consumer resumes with its token after each operation.

## Faults

| | Fault | How it showed | Fix |
| --- | --- | --- | --- |
| 1 | After deleting a relocated segment of an idle mirror, a node was unready for up to a minute. | `restore` waited, and `verify` failed. | An earlier view no longer replaces the current placement. |
| 2 | A leader whose copy ended within a block uploaded a segment that ended there. | One warning in the logs of a passing run. | `Export` fetches that block whole. |
| 3 | A forked mirror never opened its next segment, so no node of it was replaced. | `restore` and `member remove` never ended. | It gets the watermark that opens the segment. |
| 4 | A fork behind a relay emptied the mirror and shipped it again. | A listing lacked a stream. | A second transfer supplies the lineage. |
| 5 | A backup of headquarters lacked its own deleted events. | Found by reading. In a new bucket they were unreadable. | The backup reads them from the archive. |
| 6 | A site with deleted events never shipped again after a rollback of all disks. | Found by reading. | Headquarters serves them from the fork's archive. |
| 7 | With restricted exports, no want of a site for a partition of headquarters was answered once that site's mirror was placed. | A pipeline of the class `restore` stalled. | The leader searches up to the primary's index end. |
| 8 | A reader that began at a bare cursor, and had received nothing from a filtered copy since, was not refused after the site's restore. | It received a stream again. | A derived point names its holder too. |
| 9 | A consumer's token had the original positions of late events. | It received them again after a restore. | It takes the position from the page's token. Within a page it can still lag. |
| 10 | A lagging node returned an empty page for a prefix that is not exported. | The check `exports`. | It waits for the committed events, and then refuses. |
| 11 | At a site, a listing or replay was denied if a prefix in the user's grants was not exported. | An admin's skipped those streams. | Only the requested prefix must be exported. |

Fault 7 needs only the defaults and 262,144 events. The planner of exports searched a mirror up to the end of the local index, and placement keeps
the leader out of every copyset. `realmlog dev` exports everything, so no test of placement had a policy.

Fault 2 did no harm in that run only because the next segment of the same batch failed. Committed, its end would have stopped all further uploads.
Counting the distinct warnings of all nodes took a minute, and is worth repeating after each long run.

## Wrong guesses

- A storage node seemed able to give a segment to "all voters" while only it had the copy. The planner first copies it to every remaining member.
- The simulation no longer deletes during a copy. The relocator indeed does both on one goroutine, but the repair loop and readers run beside it.
  `TestSparseLogMatchesModelDuringDeletionsAndFills` runs them together, and found no wrong answer: `Fill` checks the log's generation under the lock.

## Left open

In the last round, one of ten runs failed (seed 2860824068 of the class `restore`). A `realmlog replay` that had started at a bare cursor ran across a
restore from a mirror, which loses the merged order. Its reader then got about 3,000 positions of one origin again, and those of two others.
The likely cause: the process continued with its token, and the next one started from a printed cursor, which cannot say what the token covered.
The command now ends once its order is lost. A directed test showed that it used to continue; the failing run was not reproduced.

A realm that stays on the previous release loses acknowledged appends under the class `disk`, as that release always did. Mixed runs omit the class.

## A second fault before the recovery

`TestRandomOperations` now also restores twice in a row, restores a site and headquarters together, rolls a site back, loses the archive,
retires a site and interrupts an export. Two consumer groups resume after each operation.

| Finding | State |
| --- | --- |
| At a site, `since` and `until` selected a late exported event by the time of its slot. | Fixed. With `until`, a replay of a filtered copy now reads to its end. |
| After a site's rollback and a restore of headquarters from a `--realm` backup, a token is refused although its events were kept. | [Fixed](restore-checks.md#a-branch-whose-fork-is-lost), and the operations include that sequence. |
| After `hq-fork`, the archive has two histories, and a restore from it asks for `--history` (seed 2605399116 with retention). | As documented. The test now passes that flag. |
| `events_deleted` for a filtered copy also advises an upgrade to format version 2, which the site has. | It now says that the origin does not supply the deleted events of a filtered copy. |

Wrong guess: two forks after `--from-archive` looked like faults. The sites had longer filtered copies, which a restore cannot use; the test now resolves them.

`TestSoak` cannot check three combinations. With `-retention`, the class `restore` uses a source that is refused, and the final replays of `-export-half` need
deleted events. With `-upgrade-from` and `-extended-rate`, it expects the new KurrentDB types of build events from old nodes.

## Second reading of changed tests

| Test | Result |
| --- | --- |
| Listings under retention | Too weak: any run could be missing. It must now have ended before a checkpoint that precedes the answer. |
| `TestSiteIsRestoredWithoutItsDeletedEvents`, the probes of `Verify` | As strict. |
| `TestNothingIsDeletedWhileTheArchiveIsUnreachable` | Its added waits hid that the wait for the budget summed no file. Both are corrected. |
| Bound on unindexed events | Had no test; restored. The bound is now per mirror, and was per node. |
| Equal shares of transfers | Had no test. The scheduler gives equal steps, no longer equal bytes, and the new test requires that. |
| Long replays under faults | The checks are as strict. With two or three faults per run, the coverage depends on `TestSoak`. |

The tests of stalled owners and of a browser's reconnect fail on the previous release. That of KurrentDB gossip passed there, because the client
repeats its discovery. With one attempt it fails 3 of 3. The test of a promotion needs new types, so it cannot run on that release.

## Second reading of later changes

| Commit | Result, by reading |
| --- | --- |
| 18063d7, b59ff37 | As strict. They only prolong faults and load. |
| 98a9bc0 | As strict. It declares a job and changes no check. |
| 892e2ed | Stricter: one discovery attempt. It no longer has dead nodes among its seed addresses. |
| fd76ac2 | The same condition, now awaited. No guarantee bounds the time of a deletion. |
| 8b5e6db, 30e023a | Too weak. The product ends a page early only after `events_deleted`. The checker also accepted both at headquarters, and without any fault. It now requires a site, and a fault within its limit for unavailability. |
| 515d954 | Slightly weaker: it retried after any error code. It now retries only after a transient error or the right event, which a node returns until it has deleted its own copy. |

## New seeds at 18063d7

Each ran once, for 75 s and with two sites.

| Run | Seed | Result |
| --- | --- | --- |
| TLS, storage nodes, retention, packed archive, groups | 2823770574 | Passed, 60 faults. |
| Class `restore`, five nodes per realm, storage nodes | 1318175343 | Passed, 69 faults and 5 restores. |
| Upgrade, with one site left on the previous release | 3306263286 | Passed, 109 faults. |
| `TestRandomOperations/placement` | 2539201634 | Passed, 2,489 checked reads. |
| `TestRandomOperations/retention` | 4144626407 | Failed after 1,662 checked reads. |

In the failure, `export-while-cut` followed `hq-from-archive`, and site-02 refused a read of `hq/model/171` as not exported, 0.2 s after one of
its links reopened. The site had received the removal of the export, but not yet its addition, so the refusal was right for that prefix of the log.
The test now reads the position of the addition at headquarters, and permits the refusal only if the node's mirror ended before it when the read began.
With 24 readers instead of 3, that happened once in six rounds, and no other refusal did.

## Second reading from 0185389 to 5c6ee76

| Change | Result |
| --- | --- |
| 24fe8c8 | Stricter. Its window is a minute, so under continuous faults it only excludes headquarters. |
| 00157c4 | Weaker, but only where the old check was wrong: the node's mirror must end before the resumed export when the read begins. |
| `TestTokenNamesAFilteredCopyThatIsNotIndexedYet` | As strict after the first placeholder. It no longer requires a refusal before it, where all copies are equal. The opposite direction is now refused and tested. |
| `resumeGroups` confirms a group without records | As strict: the check for gaps is the same, and a directed test requires the refusal. |
| Random operations after a rollback; local hours of every zone; 858d0a4 | Stricter: each skips fewer cases. 858d0a4 removes a random draw, so seeds with placement now give other runs. |
| `TestOnlyTheUserThatRegisteredAWorkerWritesForItsRuns` | As strict. The added drain permits the registration that it needs. |
| a519fae | As strict. It exempts only the taints that another check requires to be refused. |
| `TestBurstsOfAllFollowersFitTheMemoryOfTheLeader` | It has half the load, and checks the order of commits instead of a limit of 490 ms. It still fails without the follower's limit. |
| a0dc153 | It removes a test together with its change. |
| All others | Added assertions, signatures, names or fixtures. |

Seed 2605399116 was a fault of the test. After `hq-fork` the archive has events that the later history lacks, so the product must not choose.
The test now passes `--history`, and only from then on.

## New seeds after 858d0a4

Each ran once with [both fixes](restore-checks.md#groups-and-positions), at a host load of 115 to 190 on 32 cores, and passed.

| Run | Seed | Size |
| --- | --- | --- |
| Class `restore` | 3191080483, which had failed; 3724084202 | 56 and 75 faults; 3 and 6 restores |
| Retention, storage nodes, groups, TLS | 906275763 | 48 faults |
| Ten classes, TLS | 1636603922 | 81 faults |
| Class `duplicate` | 445744242 | 56 faults |
| `TestRandomOperations`, retention and placement | 3028290326; 3351982045 | 1,521 and 2,184 checked reads |

## New seeds at 0d634b9

Each ran once, on real processes without the race detector. `TestSoak` had two sites and 60 to 120 s of faults. The host load was 50 to 180 on 32 cores.

| Run | Seed | Result |
| --- | --- | --- |
| Class `restore`, three nodes per site | 3360797461 | Passed, 71 faults and 2 restores. |
| Class `restore`, storage nodes and placed mirrors | 2003066652 | Passed, 89 faults and 6 restores. |
| Class `restore`, five nodes per site | 3695210749 | Passed, 112 faults and 8 restores. |
| Retention, packed archive, storage nodes, groups, TLS | 3632545973 | Passed, 48 faults. |
| Retention with ten classes, groups, TLS | 1151768993 | Passed, 192 faults. |
| Upgrade from the previous release, without the classes `disk` and `clock` | 1948300826 | Passed, 108 faults. |
| Ten classes, TLS | 3431016170 | Passed, 167 faults. |
| Class `duplicate` | 304824370 | Passed, 64 faults. |
| `TestRandomOperations/retention` | 2961425396 | Passed, 3,871 checked reads. |
| `TestRandomOperations/placement` | 2420182944 | Passed, 3,970 checked reads. |
| Retention, storage nodes, groups, TLS, with the fix below | 3451837966 | Passed, 58 faults. |

| Promise | Checks of the records |
| --- | --- |
| An acknowledged append survives a minority; a refused one wrote nothing | `durability`, `atomicity`, `linearizability` |
| No gap, no duplicate, one order, expected versions | `linearizability`, `one_order`, `merged_order`, `commit_time` |
| A majority accepts appends; an unreachable owner refuses them | `availability`, `ownership`, `prompt_refusal` |
| Remote readers see a prefix; headquarters gets everything | `remote_prefix`, `monotonic_reads`, `delivery` |
| One outcome per run, one live run per want | `one_run_outcome`, `one_live_run`, `one_job_process`, `build_state` |
| Replays, listings, groups and grants, also of deleted events | `subscription`, `listing`, `group_delivery`, `group_owner`, `group_order`, `authorization` |
| Restores and exports | `one_history`, `resumption`, `current_inputs`, and the model of `TestRandomOperations` |

These runs do not check power loss, full disks, overload, imports, revocation of certificates, daylight saving or a realm that stays on the previous release.
Reading most of the product's changes since 0185389 found no wrong answer, and the following fault.

### Reads of deleted events took all memory for reads

A link serves one request for deleted events at a time, without a timeout. A waiting read keeps the memory of its page, and stays in the queue after its client has left.
In a directed trial, 20 clients with a timeout of 3 s replayed deleted events from a site's leader for 24 s, through a downlink of 2 Mbit/s.

| Another client of that node, with a timeout of 5 s | At 0d634b9 | With a bounded queue |
| --- | --- | --- |
| Reads of local events | All timed out from second 7 until the trial ended, 18 s after the readers had left. | 1 to 6 ms |
| Reads of a deleted event after the readers had left | All timed out. | Answered within 3 s |

Appends took at most 15 ms at 0d634b9. None of the 20 readers got a page within its timeout, with or without the fix.

Four calls per link may now wait without a timeout. A further one gets `unavailable` unless it is admitted within 500 ms, so a burst on a fast link is not refused.
The cost is that clients beyond those four retry, and lose their order. Canceling the call with its client would be better, but no read of a view has a context.

Wrong guess: the first test allowed at most seven pages before 50 refusals, and failed 4 of 10 runs with the fix. In the one examined, eight pages came within 2 s,
too soon for that link, so probably from cached blocks. The test now requires a refusal from the bound, and then a local read. It fails without the fix, and passed 10 of 10 runs with the race detector.

### The test of bursts, with planted bugs

`TestBurstsOfAllFollowersFitTheMemoryOfTheLeader` did not exist at 0185389. It was added in b73a69c and changed afterwards. Each cell counts failures in five seeds.

| Planted bug | As in b73a69c | At 0d634b9 |
| --- | --- | --- |
| A follower has no limit, twice its part, or exceeds it by one batch | 0 each | 5 each |
| The leader's queue has half its size | 0 | 0 |
| It has a quarter | 1 | 0 |
| It holds one batch | 5 | 0 |

So it is stricter about followers, but no longer detects a leader that drops batches: with one batch in flight, a repeated one keeps its order.
The first form is back as `TestRunningLeaderDropsNoBatchOfABurst`. Both pass 40 seeds.
