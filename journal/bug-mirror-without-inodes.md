# One node without inodes stopped a realm's mirror

The [test of lasting faults](lasting-faults.md), which a model wrote, found it. A node had free space and a working WAL, but could not create a mirror's next segment.
With the link it stopped the mirror on all nodes, and as the leader all builds between the two realms.

**Cause.** Only the reserve and the WAL made a disk count as full, so the node kept its roles.

**Fix.** `ENOSPC` from a mirror requests a test write of eight files of 1 MiB. While that fails, the node counts as below its reserve, and repeats it every second.
Free inodes in `statfs` were rejected as the signal, because they do not show a quota. So was a permanent probe, which would write on every idle node.

The first version left the failed write out of the log, because the node stopped copying before the fifth failure. The fault test noticed that.

**Tests.** `TestNodeCountsAsFullWhileItsMirrorGetsNoSpace` and `TestMirrorsContinueWhileTheLeaderAndTheLinkNodeHaveNoInodes`.
In 20 cases of the two inode faults, the longest interruption was 0.8 to 4.5 s on a loaded host, instead of all 30 s.

**Cost.** Such a node refuses appends with `disk_full`, even if its own log has room in its current file.
