# Checking promises across restores

## Problem

The history checker compares every answer with the final log of its realm. A restore may lose acknowledged events, so the fault
suite never restored anything. Tokens, exports, forks and lost instances each had directed tests, and no combination had one.

## The reference

| Option | Outcome |
| --- | --- |
| Read each log from the disks before they are wiped | Rejected by reasoning: the last acknowledged events can be in the WAL only. |
| Stop the load before each restore | Rejected by reasoning: it removes the races, and the scheduler still appends. |
| Trust the history IDs in the answers | Rejected: they are what is being checked. |
| Each append records the ID of the event that it expects | Chosen. Any reader's stream is then checked link by link, whatever was lost. |

A writer picks among all events that ever had the current version, so stale expectations are common. After a refusal a reader returns
to ever earlier tokens until one is accepted, which tests each of them. The operator records the position that it saw in the
backup or copy, and no acknowledged event up to there may be lost.

Two bugs were planted in the product. Ignoring `expected_history` failed the first run. Ignoring lost instances did not: few partitions
were built between a backup and the loss, and later taints repaired them. The operator now builds one pipeline there that nothing else touches.

## What it found

| Fault | Fix |
| --- | --- |
| After a site's restore, a token skipped or repeated events of headquarters (3 of the first 4 runs). The new filtered copy has late streams at other positions. | A point names the holder of its copy, and so does the `id` of a server-sent event. |
| A consumer of another realm joined two histories when both realms were restored. Its save had gone back to before the fork. | Every consumer confirms a restore of its realm. |
| A subscription to a stream that was always exported ended with `permission_denied` after a site's restore. | A stream whose backfill is incomplete is `unavailable`. |
| A stale read on a node that had not applied a resolved fork told a reader of the new history to discard everything. | It is `unavailable`, as it already was for a version. |
| A subscription that resumed from a bare cursor on a lagging node joined two histories (1 of about 35 runs, with all nodes killed during `fork resolve`). Its first token had points without a history, which a later page bound to the new one. | Such a token stands for its cursor until a node can derive the points. |
| The first fix for filtered copies assumed that they are always indexed. Directly after a restore they are not, and a bulk replay gave tokens without a holder. | The first positions are scanned. |

An exact answer for filtered copies would need a checksum of the received events in the token, and a scan of the new copy. That was not
built, so a reader of headquarters' events at a restored site starts again even if the two copies agree for its filter.

One false alarm: export records have the same IDs in every history, so a lost one looked kept. The checker now adds the commit time.

A directed test added one more: a link of format version 1 dropped `expected_history`. The forwarding node now checks its own mirror.

## Three rare failures

| Seed | Cause | Fix |
| --- | --- | --- |
| Simulation 9101102358 | The offset of a lost cursor was near another one. The cursor passed as being ahead of the node, and its reader waited forever. | A token has the offset of its cursor. |
| Simulation 9100802361 | A resolved fork removed the origin from the check of a rebuilding node, which then counted as caught up without the archive. | The check follows the next generation. |
| Fault suite 3882970859 | Probably a late save of an earlier attempt preceded the save that confirms a restore. A directed test gives the same error; the seed does not fix the timing. | The consumer loads its cursor again. |

Both simulation seeds fail without the fixes and pass with them, on the unchanged simulation. 13,400 new seeds of it then passed.

## A consumer that has lost all its saves

Nothing in the realm distinguishes it from a new one. It restarted silently, joined two histories in its output, and with a relative `--since` could skip events.
A save at the first open does not help, because the backup can be older. A local file would not follow a consumer to another host.
So every consumer without a save now confirms once in a restored realm. The cost is that each new name there needs `--history`, for good.

A group now passes the same check when it is created, also if its last record is a deletion from before the restore.

After another `init`, a running Go member stopped only because its stream was missing. Had another process created the group first, it would
have joined that one, and an HTTP member got the `404` that tells it to join again. A member's ID now ends with its history, and any other history refuses it.

A new process after an `init` cannot be told from a new consumer. It has no state, and the realm's bytes are those of a first `init`. Only a mirror
in another realm knows of the earlier history, and there may be none, or no link. Asking every new realm's consumers to confirm would break the
first release's programs. So the caller has to bring the state: a `--history` that is not the realm's is now refused instead of ignored.

## Bare cursors of a filtered copy

One rule for all mirrors, the offset of the answering realm's restore on each position that the backup lacks, would be simplest. It was not built:
the first release lets the cursor of a site's mirror continue after a restore of headquarters. Only filtered copies, which are new, get that offset.

`TestReadersOfARestoredSiteResumeOnlyWithinTheKeptCopy` then tried each way to resume with each change of the exports. Four cases were accepted wrongly.

| Case | Fix |
| --- | --- |
| A position with its history, which is the origin's and says nothing about the copy | It is refused past the kept part, also for a reader of the new copy. Its cursors and tokens work. |
| A cursor, if the new copy is whole | The offset also applies if any policy in that log restricted this realm. The selections would be exact, but arrive later in a catch-up. A realm without uplinks is exempt, because a relay's policy does not name headquarters. |
| Either, if it was first sent while the new copy was shorter | The token of that page is bare, so the next request repeats the check. |
| A token of a whole copy, if the new one is filtered. This was not known before. | A point without a holder is refused if the copy has a placeholder up to it. |

The Go client waits for a forwarded append with a position and its history, and takes a refusal for a lost event. So the first fix would have ended
read-your-writes at restored sites. That call now selects no origin, and such a request is not checked.

## Whether a copy is filtered

The search of an unindexed copy stopped at position 64, and that of the index ignored other nodes' segments. The lineage of a mirror already examines
every position that a reader passes, once per node, so it now also records a placeholder. A committed flag was not built: applying an entry reads no
mirror, so every proposer of a watermark would have to scan. The first version asked the index for the head, and a read of local events then failed
while the archive was unreachable. The archive's state now has the flag beside the lineage.

Three alternating runs on a loaded host resolve no cost. The scan took 115 to 125 ns per event, against 127 to 135 before. An empty merged page of 200
origins took 241 to 282 µs, against 221 to 282, and allocates 6% more bytes for the checksum field below.

A page that ends before the first placeholder has no holder any more, as that prefix is the same in every copy.
`TestTokenNamesAFilteredCopyThatIsNotIndexedYet` read such a page, and now reads the one after the placeholder.

## A branch whose fork is lost

Only the mirror that resolved a rollback knows the ID of that branch. A restore from a `--realm` backup loses it, and its tokens were refused.

| Option | Outcome |
| --- | --- |
| Ignore the branch bits | Rejected by reasoning: after a second rollback, a lost event would pass. The test has that case. |
| The chain hash in the point, added by the node | Built. The model tests failed, because a client cannot add it to the token of a page that it builds from blocks. |
| A hash of the event's ID and commit time in the point | Chosen. It adds 12 characters, only for an origin with such a branch. |

A version or position with the branch's ID is still refused then, and so is a token that has had no event of that origin since a bare cursor.

## Groups and positions

In `TestSoak`, the class `restore` now has two consumer groups per realm, and a reader per origin that saves a position with its history. They have their own random generator,
so each seed keeps its other requests. A group may repeat events, but between two refusals each of its streams must be one chain.
The short runs omit them, because their 30 repetitions with the race detector were not run again after the second fix.

| Fault | Found by | State |
| --- | --- | --- |
| After a resolved fork of headquarters, `group reset --to saved` dropped the holder. A site's group that shards by stream then skipped late events without an error. | Reading, then a directed test. Three random runs missed it. | The point keeps its holder. |
| A position beyond the end of a restored mirror became a cursor with the offset of an earlier history. Once the mirror had caught up, the reader was refused although nothing was lost. | The new reader: seed 3191080483, and 1 of 30 short runs. | Such a page returns the position. |
| A replay that resumes at the position of a late event repeats events, because that position precedes its slot. The event also has the history of its slot. | Directed trials. | Only documented. Cursors and tokens are right. |

## Not solved

- After another `init`, a new process of a consumer or group starts again without an error unless it passes its history.
- A restored site that now gets the whole log learns of its filtered predecessor from the origin's first policy. If the origin was upgraded, that
  is late in the log. Until the new copy reaches it, a bare cursor or position from before it is accepted. A token is refused.
- A link's multiplexer discards what a stream has received but not read when the connection fails. With connections that fail after
  40 kB on loopback, a transfer took 35 links instead of the previous release's 12. Delaying the read error by 50 ms gave 12 again. The
  library has no call that waits for the readers, and the loss is at most one window per cut, so it stays.
