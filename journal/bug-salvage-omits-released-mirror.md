# A salvage without Raft state had nothing of a mirror with a deleted prefix

**Found by** an independent model tester, by reading. A test reproduced it.

**Symptom.** The salvage named the whole mirror as omitted. The events after the last restore point were on that disk, but were lost if their site was lost too.

**Cause.** A backup has each log from position 1. Only the Raft state has the catalog through which a node reads a deleted prefix.

**Fix.** Such a node takes the catalog from a restore point whose end has the chain hash of its own copy, and reads the prefix from the archive.
A backup that starts within a mirror was rejected: it needs a new format, and could not be restored without the archive.

**Test.** `TestSalvageWithoutRaftStateHasAMirrorWhosePrefixIsOnlyInTheArchive` fails without the fix.

**Cost.** The file has the archived prefix, as that of a node with Raft state does. While the archive is unreachable, the mirror is still named as omitted.
