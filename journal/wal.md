# WAL: telling a torn tail from damage

**Problem.** After a power loss the end of the WAL may be torn, which is normal. Damage to a synced record means the node
has forgotten something it acknowledged. All five nodes share one power feed, so mistaking the first for the second would
mark the whole realm as damaged.

| Option | Result |
| --- | --- |
| Many records per sync, stop at the first bad one | Cannot distinguish: sectors of one sync are reordered, so a good record can follow a torn one. |
| Record the synced offset in a second place | A second write or sync per group. Not built. |
| **One record per sync** | Only the last record can be torn. A valid record after an invalid one proves damage. |

Recycled files contain old records, and event payloads can imitate one. Each use of a file has a random salt that starts
every record, so neither counts. Damage to the very last record still looked torn. I assumed that the peers' witnessed index
covers that, which was wrong: see [lost WAL records](lost-wal-records.md).

**Wrong guess.** I expected zeroing a file with 1 MiB writes to create large page cache folios and so slow later small
syncs. `BenchmarkWrite` (400 B records, 5,000 each, alternating, lightly loaded machine): 155, 175, 178 µs after 4 KiB
zeroing; 159, 173, 175 µs after 1 MiB zeroing. No difference, so the larger writes stay.

Opening rewrites and syncs the last record. After a failed fsync Linux marks the pages clean, so a restarted process
would otherwise read a record that is not on the disk and acknowledge it.

## Review against Linux

The WAL and `internal/base/vfs` were read against kernel sources of several versions: `io_uring/rw.c`, `io_submit_sqes`,
`fs/sync.c`, `generic_write_sync`, and parts of the write paths of ext4, XFS, Btrfs, FUSE and 9p.

| Fault | Cause | Fix |
| --- | --- | --- |
| On 9p or FUSE, a record could be acknowledged without a sync | Each filesystem implements `RWF_DSYNC` itself. Uncached 9p ignores it, and FUSE with direct I/O only passes a flag to its server. Both implement `fsync`. Found by reading, not reproduced. | io_uring is used only on ext4, XFS, Btrfs and tmpfs |
| An io_uring write was refused now and then, and took the blocking path | The tail was computed from the head, which the kernel stores at the end of `io_uring_enter`. A completion can start the next write before that. With 20,000 pairs of writes to a memory file, 20 of 20 runs had a refusal. | The tail is incremented |
| After `ENOSPC` from a directory sync and a power loss, an intact WAL was corrupt | A released file was recycled although its rename was not durable | It is recycled after the sync, whose failure is permanent |
| An existing data directory was refused if its parent was unreadable | `MkdirAll` syncs the parent. A root filesystem without `fsync`, such as squashfs, would fail likewise. | Both errors are ignored if the directory exists |

A ring that the Go runtime fails to add to its poller would never deliver a completion. It is now refused; no test provokes that.

**`ENOSPC` from a write with `RWF_DSYNC`** may come from the sync, and the record is then written again. That loses nothing.
The file has no other unsynced data, and the repetition makes every page of the record dirty again. A page shared with the
previous record either stays in the cache or is read from the disk, where that record is durable. Ending the process would be
no safer, because the next boot makes the same repetition.

This was tried on Linux 7.3 with `pwritev2` on a loop device, whose sparse backing file was on a full tmpfs. After 3,000 synced
bytes, a write of 20,000 failed. It was repeated with `fdatasync` once there was space, and the filesystem was mounted again.

| Filesystem; zeroed and sparse file | Error of the first write | Both records after the mount |
| --- | --- | --- |
| ext4 | `ENOSPC` | Intact |
| XFS | `ENOSPC` | Intact |
| Btrfs | `EIO`, which ends a node | Intact |

Wrong guess: ext4 would leave the extent of the sparse file unwritten, so that the repeated record reads as zeroes.

These points match the kernel:

- A short io_uring write can hide the error of its remainder. It is repeated whole too.
- `RWF_DSYNC` syncs only the written range. The header, the size and all earlier records are durable by then.
- The buffer and the file stay referenced until the completion, and shutdown waits for it.
- `sync_file_range` consumes a writeback error only if it waits. `serialWriteback` keeps that error for the next sync.
- Every file is synced before its rename, and its directory afterwards.

**`EDQUOT` and `EINTR`** used to end the node, which was safe but needless.

- `vfs.OS` makes `EDQUOT` match `ENOSPC`, so no caller has a second case, and a failed sync stays permanent for both.
  `statfs` does not show a user or group quota, so the free space reserve does not act before one.
- `fdatasync`, `sync_file_range`, `statx`, `statfs` and `flock` bypass package `os`, and are now repeated after `EINTR`,
  as `os.File.Sync` repeats `fsync`. FUSE and CIFS can return it despite `SA_RESTART`.
- Wrong guess: `EINTR` from io_uring ends the node. From a submission or a completion, it already selected the blocking write.

The tests inject both errors into the system calls with a seccomp filter on one thread. No filesystem with a real quota was tried.
They failed once in 1,800 runs directly after the io_uring tests, because the kernel had withdrawn a notification. The likely cause is a ring's teardown, which
interrupts the threads that used it despite their signal mask. The tests now answer the restarted call.

The WAL uses no linked requests, `O_DIRECT` or `fallocate`.
