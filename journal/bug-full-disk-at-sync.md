# Which errors of a full disk end a node

The README said that a full Btrfs ends a node. That came from [a loop device whose backing file had no space](wal.md), for which Btrfs returns `EIO`.

**Measured.** One node of three ran on a Btrfs of 500 MiB, with separate and with mixed block groups, under load. It was filled three times for 20 s each:
with large files, with small ones, and with both. The process never ended, and was ready again after each deletion. Writes and `open` returned `ENOSPC`; no sync did.

**Found by injection.** `ENOSPC` from a creation, write, truncation, rename, deletion or timestamp change was survived. From the sync of a WAL
record it ended the node, which NFS and thin volumes can cause. And a failed deletion of `wal.damaged` was not repeated.

**Fix.** The WAL writes the whole record again and syncs that, as the next boot would. The failed sync is never trusted, and nothing is acknowledged before the repetition succeeds.

**Tests.** `TestWriteIsRepeatableAfterENOSPCFromAnyOperation` and the case `sync` of `TestNodeOutlivesENOSPCFromEachKindOfChange` failed before.

**Open.** These lose nothing, and need a restart once there is space:

- A failed sync of an event log, or of the directory when a WAL file is released. An event log does not keep its unsynced blocks, so only the replay of a boot can write them again
  (`TestKnownIssueENOSPCFromTheSyncOfAnEventLogEndsTheNode`).
  Repeating the sync in the process was examined and not built. The blocks would have to be read back from the page cache, which NFS drops after that error, and five call sites can consume the error
  while the writer runs. A mistake there would lose acknowledged events, whereas the exit loses none and the service manager restarts the node.
- A boot writes the last WAL record again, because its sync may have failed. That needs space on a copy-on-write filesystem
  (`TestKnownIssueNodeDoesNotStartOnAFullCopyOnWriteFilesystem`).

`statfs` shows no user or group quota, so the node then behaves as on a completely full disk, without the reserve before it. No change was tried for that (`TestKnownIssueReserveCountsTheRestOfAQuota`).
