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
the inode first, the error is lost, and only the next read or scrub finds the damage.
