# Headquarters archived into an earlier copy of its archive

**Found by** an independent model tester, as the remainder of [the empty mount point](bug-empty-archive-mount.md).

**Symptom.** The mount point of an unmounted archive had an earlier copy that lacked no segment. Uploads went there without an error.

**Cause.** A new writer compared only the catalogs with those that the realm had recorded. An older restore point was accepted, because a store that has lost manifests has one too.

**Fix.** The two differ in their pieces. If the store's point ends before a recorded mark, the store must have the piece that ends at exactly that mark, or the object `new-archive`.
After a restore, the directory of the recorded history is checked as well.

**Wrong guess.** Any later piece seemed enough. But a running writer puts one into the mount point before it notices the unmount.

**Tests.** `TestNothingIsArchivedToAnEarlierCopyWithEverySegment`, `TestStoreThatHasOnlyLostManifestsIsNoEarlierCopy`, and `TestHeadquartersUploadsNothingToAnEarlierCopyInItsMountPoint` on real processes, which failed before.

**Cost.** A switch to a replica that lacks the last recorded upload needs `new-archive`. It needed that before only if a segment was missing.

**Open** (`TestKnownIssueNothingIsArchivedToAMountPointThatTheRealmCannotTellFromItsArchive`). A copy with the last recorded upload equals a moved archive, and an empty directory before the first upload equals a first archive.
Both must be accepted, and neither the objects nor the Raft state differ. Device and inode numbers were rejected by reasoning: they change with each documented move, and between the nodes of a network filesystem.
Once the filesystem returns, it is itself an earlier copy and is refused, and the hidden objects are still below the mount point.
