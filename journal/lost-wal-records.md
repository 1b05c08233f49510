# A WAL that has lost its last records

## Problem

Kill nodes D and E, append, kill A, B and C, damage C, and start C, D and E. After 5 s they acknowledged another event at
that version. One flipped bit in C's last record sufficed, because it passed as a torn write. So did old files copied over
C's own, because inode and birth time stay. And with the data directories deleted under running nodes, appends were still
acknowledged. The simulation had flipped bits only where its bound allowed no absent node.

## Torn or damaged?

The protocol alone cannot decide. "C has a torn record, and D and E lack it" is the normal result of a power loss, and must
not wait for A or B. "C has a damaged record, and D and E lack it" must wait. So the disk has to tell them apart.

| Option | Result |
| --- | --- |
| Treat every invalid last record as damage | Planted: 32 of 100 seeds fail, as intact nodes count as damaged after a power loss. |
| A second sync of a commit mark | Doubles the latency. Not built. |
| An unsynced commit mark alone | A power loss takes it, and all nodes share one power feed. |
| A torn record has a sector of zeroes | Recycled files have old content, payloads have zeroes, and so has typical damage. |
| Correct single bits with the checksum | Covers one kind of damage only. Not built. |
| **A checksum in every sector, also the unused ones** | A torn write mixes valid old and valid new sectors. An invalid sector is damage. 0.8% of the bytes. |

This assumes that a disk writes 512 bytes atomically. If a power loss garbles the sector on a majority, the rule for common damage below applies.

A damaged node could simply abstain, but then A, C and D could not elect A, which the previous version could. So each write ends
with a trailer that has the last term and index. The next record overwrites it, so a valid trailer is an exact upper bound of what
was lost. The node votes for logs that reach it, as in "Protocol-Aware Recovery for Consensus-Based Storage" (FAST 2018).

## Old files

| Option | Result |
| --- | --- |
| The change time of the identity file | `rsync` skips that file, and so does a copy of `wal/`. A `chown` would stay visible until the next boot. |
| Compare the WAL's change time with a time in its last record | Needs slack for scheduling, within which a copy passes. Depends on the clock. |
| A second file with the last sequence | A copy restores it too. |
| The sequence as an access time | Every reader destroys it. |
| **The sequence as the modification time of an empty file, and the WAL's change time against its modification time** | A copy that ignores timestamps leaves the first ahead or invalid. One that restores them separates the other two, which every write makes equal. No clock, no slack. |

The first four were rejected by reasoning, not built. Details that the chosen one needs:

- `fdatasync` does not write timestamps, so a power loss would bring back the change time of a new file's rename. Its times are reset and synced once.
- A record larger than a file is written before the rename, except for its first sector, so that no crash leaves a record in a file with the rename's change time.
- The progress time is synced with the first record of each file, which reveals the deletion of that file after a power loss.
- Opening rewrites the tail and so destroys the evidence. It first deletes the progress file, which the next record creates again.
- Left undetected: a power loss, followed by a content-only restore of only the WAL file, from a copy newer than the filesystem's last journal commit.

`chown` cannot be told from `cp -a`. A running node notices it within a second and writes a record. If a reachable majority
has the same doubt for 5 s, it resumes, since more than f real losses are beyond the bound anyway.

The previous rule for copies let each node clear its flag once all voters were reachable. By reading, an old copy could clear first and
elect a leader with two lagging nodes, while the two touched holders still abstained. A node now adopts the latest reachable log as its vote floor.

**Wrong guess:** the WAL's version is local, so a node can raise it at its first start. A node must be able to return to the previous release
until its realm has format version 2, and the upgrade test failed. A version 1 log now keeps its version until then.

## Deleted directories and corrupt inodes

A periodic check would acknowledge appends until it runs, so each write checks after its sync that the path still has its inode, and that
the checksum before the written sectors is unchanged. Each apply checks the own log's directory.

Mapping `EUCLEAN` and `EBADMSG` to `EIO` is not enough. ext4 returns them from the lookup of a corrupt inode, so the file can be neither
opened nor replaced. A start moves its directory to `unreadable/` and the intact entries back. `TestNodeRecoversFromCorruptInodesOfExt4`
checks six paths with both errors. A corrupt inode directly in the data directory still needs `fsck`.

## Cost

| Per | System calls added | Syncs added |
| --- | --- | --- |
| WAL record | `utimensat`, `statx`, `pread` of 4 bytes | None |
| Apply | `statx`; a `pwrite` for [discarded appends](discarded-appends.md) | None |
| WAL file, 256 KiB to 8 MiB | About ten | One in the background, one with its first record |

`BenchmarkWrite` with 400 B records, three alternating runs on a heavily loaded host, in µs:

| Filesystem | Before | After |
| --- | --- | --- |
| tmpfs, which shows the CPU time | 2.0, 1.7, 1.9 | 6.7, 6.8, 7.3 |
| ext4 | 113, 95, 96 | 109, 107, 165 |

`utimensat` joins a journal transaction. Its effect on the slowest appends during a catch-up was not measured.
In running nodes these calls [cost far more](release-regressions.md#five-system-calls-per-commit), because they wake a thread.

## What the simulation found

Each in one of 3,000 runs:

- The trailer first differed from a record only in its salt, which the checksum does not cover. A write that was torn directly after
  the salt turned the old trailer into a valid record, and an intact WAL was corrupt. The trailer's checksum is now inverted too.
- A booting node applies its committed entries before its first snapshot, to notice a divergence. It applied past the snapshot when the commit index advanced meanwhile.

## Planted bugs

| Bug | Failing seeds of 100, consensus | Of 40, whole system |
| --- | --- | --- |
| Damage passes as a torn write | 15 | 3 |
| Timestamps are ignored | 12 | 6 |
| The vote floor is ignored | 6 | Not run |
| A touched majority waits for all voters | 27 | Not run |

## The resulting voting rules

Each sector of the WAL has a checksum, so a node can tell a torn write, which was never acknowledged, from damage.
[Timestamps](../docs/internals/formats.md#write-ahead-log) reveal old files. A node that may have lost its last records votes as follows until it has caught up:

| Situation | The node votes for |
| --- | --- |
| It still knows the term and index of its last entry | Any node that has that entry. One such peer repairs it, and only a majority without it discards it. |
| An earlier record is damaged, and the last one is intact | Any node that has its last entry. This floor is never lowered. |
| It does not know its last entry, and a majority is intact | No node |
| No majority is intact, and all voters are reachable | The latest log among them |
| A reachable majority has damaged last records, or has touched files, for 5 s | The latest reachable log |

A WAL that was written before [format version](../docs/internals/formats.md) 2 gains these checks when its realm does.

## A deleted first file after a torn write

A deleted file with the last entry leaves no gap if only a checkpoint follows it. The first fix compared the log with the trailer's summary.
A torn write, which is normal after a power loss, overwrites the trailer, and the node then voted without an entry that it had acknowledged.
`TestDeletedFileWithTheLastEntryIsReportedAfterATornWrite` reproduced that. Each state record, and so each checkpoint, now has the end of the log, and
the summary is not used for this. The previous release ignores the field, and a WAL that it wrote last has no such check.

## Why two rollbacks stay undetected

In both, A, B and C commit an entry while D and E are cut off. Then C, D and E boot, and A and B stay absent.

**A block device that is rolled back.** Take a second run in which the power failed at the moment of C's snapshot. C, D and E have the same
bytes and receive the same messages in both runs, so they decide alike. The second run has only a power loss and must resume, so the first does too. A fix needs one of:

- a counter outside the disk that is written before each acknowledgement, such as a TPM, which takes tens of milliseconds and wears out;
- commits on four of five nodes, or waiting for a fourth after a power loss. Either gives up availability with any majority.

**The WAL's content alone, restored after a power loss.** `fdatasync` makes only the content durable, so the progress time may be as old
as the copy. The disk then differs from that of an earlier power loss only in the WAL's timestamps, which show the time of the restore.

| Option | Why not |
| --- | --- |
| Sync the progress time with each record | A journal commit per append: the second sync that was rejected above. |
| Compare the change time with the last record's time | A write that the power loss discarded can leave a later change time too. |
| Compare it with the boot time of the host | A board without a battery boots into the past, so its own writes look later than the boot. |

With the last two, a plain power loss would mark a node as damaged, and a bare majority would not resume. They were rejected by reasoning, not built.
