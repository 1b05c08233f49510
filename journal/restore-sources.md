# A restore point beside another source

**Problem.** The planner takes the longest source as its base. If that was a restore point, a survivor's logs were truncated and a backup file was never read.
Testers lost events both ways with one damaged or missing object. The rule is now that no copy is dropped before its replacement was read.

| Option | Result |
| --- | --- |
| Refuse any incomplete archive | Both remedies lose events: `--ignore-archive` the later ones, and `--from-archive` the earlier ones |
| Make the archive an extension of the survivor | It loses the later part of the merged order, and every fence and fork resolution in it |
| Verify the whole archive, and then replace the survivor's logs | The first design. A realm without retention would read all its events before it serves, and would delete them from the nodes without a budget |
| Stream a file's blocks into the lost segments | It needs a writable store, and cannot replace a piece in a bundle |
| Keep the point's state and continue the local logs | Chosen |

A local log is continued if it has the events after the prefix that the realm had deleted, and the archive's next block links to it.
Any other log starts after the archive's last segment. Its dropped range is read from the archive first, and a lost segment is written again from the local copy.
A file is staged only after the archive has failed that check, because a full backup can exceed the disk. From then on it is a survivor.

## Events that no source has

A watermark beyond the stored events blocks every merged read. That follows from a lost piece, and from a survivor that had yet to copy a mirror.

| Option | Result |
| --- | --- |
| Wait for the origin | The earlier behavior. It stays for an origin that has answered, because it keeps every cursor |
| Cut the merged order before the first missing event | Not built. It keeps earlier cursors, but the cut can precede earlier restores, resolved forks and archived merge segments |
| Replace the merged order | Chosen. A promotion and a salvage without Raft state produce the same state, so tokens already work |

The merge log is truncated before the bootstrap commits. So a repeated recovery that finds another merge log replaces the order too, instead of failing.
