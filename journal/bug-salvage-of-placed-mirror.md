# A salvage refused a placed mirror, or silently truncated it

**Found by** two independent model testers.

**Symptoms.** A survivor that lacked one segment of a placed mirror could save only its own log, and so lost every other mirror and fork archive.
One that had also lost its `raft` directory reported success, and the restored fork archive had 0 of 4,002 events. Such a salvage also lost fences and the names of archives.

**Causes.** A rebuilt salvage had each mirror whole or failed. Without Raft state it took a log without absent ranges for a whole one, but a node outside a copyset truncates its copy.

**Fix.** A salvage has the longest prefix of each mirror that the node, a running peer or the archive supplies. Each node keeps a manifest in `store/salvage-state`,
which it rewrites after a fence, a resolved fork or a new copyset. If something is missing, the node sends the valid file and then an error that names it.
The command keeps that file under another name and fails.

Plain success was rejected, because the operator would not try the survivor that has the rest. A header field with a check at the restore
was rejected, because it changed the format and came too late. Segments after a gap are not saved: a restored log cannot have one.

**Tests.** `TestOneNodeSalvagesItsPartOfAPlacedMirrorAndNamesTheRest` on real processes, `TestOneNodeSalvagesItsPartOfAPlacedMirror`,
`TestSalvageWithoutRaftStateKeepsFencesAndArchiveNames`. Each fails when `findReadablePrefixEnd` and `SaveChanges` are disabled. The tester's script passes.

**Cost.** One synced file per such change, and one block request per remote segment in a salvage.
A directory that this build has never run on has no such file; there only an empty fork archive is recognized as incomplete.
