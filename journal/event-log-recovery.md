# Event log recovery and repair

## Torn write or damage?

The usual recovery truncates at the first bad block of the last segment. A young realm has only one segment, so one
flipped bit in a different block on each replica would truncate all five and lose acknowledged events, although four
good copies of every block exist. Recovery must know how far the log was synced.

That mark is the first record of the tail file, written after the segments' fsync. A sync therefore costs one fdatasync,
or two if a block was sealed: about one sync in seven at 750 events/s and ten syncs per second.

Considered and not built: tail records inside the segment always cost one fdatasync, but leave about 350 B of dead rows
per live event next to 30 B of block. Sealing short blocks at each sync makes boundaries depend on timing.

If that record is damaged too, all blocks count as unsynced: `Open` scans every segment, the log ends at the first bad
block, and the node fetches the rest again.

## Repair with another release's bytes

A replica's copy of a block can be longer. Rewriting the segment for each block is quadratic for a deleted segment, so
the block goes to its old offset if it fits and otherwise to the end of the file; a scan sorts by position. Truncation
then cannot just shorten the file: removed blocks may lie before a relocated one, and must be erased. The first version
scanned the wrong file for them, and the property test for repair found removed events returning after a crash.

A scan resynchronizes on the magic bytes. An event's payload may itself be a block, for instance a backup stored as a
build output, so the stored checksum is XORed with the file offset.

A link to the previous block does not authenticate a repair, because a forked peer can share that prefix. The request
is anchored at the end of the damaged range, whose hash is in the next block's header.

## No open files

Each operation opens and closes its file. In a profile that was under a tenth of a headers-only read.
It replaces a reference-counted descriptor cache, and a deleted segment is noticed instead of being written to forever.
It relies on Linux 4.17 or later reporting an unseen writeback error to a newly opened descriptor. If the kernel evicts
the inode first, the error is lost, and only the next read or scrub finds the damage. So a file now stays open from
a write until its fsync. That first covered appends only. A search of every write found these other cases, each with
a test that failed before its fix. The tests track descriptors by inode; none provokes an eviction.

| Fault | Fix | Not chosen |
| --- | --- | --- |
| `Open` rewrote the tail file and closed it | It stays open until the first successful `Sync` | An fsync in `Open` delays a boot by one sync per mirror. A rewrite in the first `Sync` would have to keep the bytes in memory. |
| A repair closed the segment after each block, and synced it after the last | One segment stays open. It is synced at the end of its range, before a repair of another segment, or by `Sync`. | An fsync per block is about 1,000 for a deleted segment |
| `Truncate` did not sync the blocks of an incomplete repair, so a power loss damaged them again | The same | |
| After a repair replaced an unreadable segment, appends retained the descriptor of the old inode | Each append retains its own descriptor and closes the previous one | |
| That replacement discarded the old inode with any writeback error | The old inode is synced first | |

A log thus retains at most 34 files: 32 appended segments, one repaired segment and the tail file. Appends make no
additional system call. `AppendBlock` took a median of 56.5 ns per event before and 56.3 after (20 runs each, tmpfs, loaded machine).
The WAL, index runs and `WriteFileAtomic` sync before they close. A segment's index file is never synced, because it is checksummed and derived.

## Comparison with Linux and Pebble

Every file operation of the event log, the indexes and the store was read against Linux's semantics and Pebble 2.1.7.

| Step | Pebble | Here |
| --- | --- | --- |
| New directory | Syncs the parents up to the first that existed | The same |
| New file | Syncs the directory if a change counter has moved | A dirty flag, before the tail file counts the segment |
| Pointer to the current state | A new marker file and a directory sync, whose failure panics | One sector of the tail file, or a rename and a directory sync; a failure is permanent |
| Early writeback | `sync_file_range`, never counted as durable | The same |
| Closing a written file | Syncs it first | Keeps a descriptor until the fsync |
| Shortening a file | Never | `ftruncate` and fdatasync |

No file is mapped. Filters and the head cache use anonymous mappings, which are read only under the index's mutex and
unmapped only once they are unreachable through it.

The review found four faults. Each has a test that failed before its fix.

| Fault | Effect | Fix |
| --- | --- | --- |
| The truncation after a short write had no fsync | After a power loss, blocks of the refused append replaced a synced tail of other events | An fsync, if the write extended the file |
| A process killed between `ftruncate` and fdatasync left a file of the expected size, which its successor did not sync | The same, with the truncated blocks | The first `Sync` covers the active segment |
| `Open` rewrote unsynced blocks and closed their segment | A writeback error could be lost with the inode | The segment stays open |
| A flush or merge read its chain hash after a concurrent truncation and rewrite | The run had old entries under the new hash. It was deleted, but without a directory sync, so after a crash `Open` accepted it | No run is written if its input is gone once the hash is read |

The crash tests missed the first two because the filesystem in memory has no short writes, and because they checked
the prefix after a recovery but never appended other events to it.

## A model check that failed once

`FuzzLogMatchesModel` failed once at a load average near 400. Its message was lost, and the input passed on replay.
The only goroutines in that test decode blocks, and no result depends on their order. But Go's fuzzing engine ends a
worker whose input runs for 10 s, and one input takes up to a second on a shared host. With 12 workers on one core the
same symptom appeared after 37 s: "fuzzing process hung or terminated unexpectedly", with an input that then passed.
The input was only a random seed, which coverage cannot guide, so the check is now a test with a `-seeds` flag.
3,000 seeds passed at a load average of about 100.

## An event's payload kept a node from starting

Seed 92000001095 of `TestFilteredCopiesSurviveRandomFaultsWhileDeleting` ended with "format is newer than this release supports". The tail file is overwritten
in place, and its valid records ended exactly where an earlier tail had the data of a checkpoint event: a length, then an intact envelope of version 2.
A user's binary payload can do the same, also in the previous release. Only the first record now decides the version, so a later format must rewrite that one.
Truncating the file instead would add a journal commit per sealed block, and a torn write could still expose old bytes.
