# Losses that no node can detect

**Problem.** Four known losses remained after the other fixes. For each, the question was whether a node has any input that differs between the harmful run and a run that must succeed.
These are arguments, not measurements.

| Harmful run | Run that must succeed | Same inputs |
| --- | --- | --- |
| `init` on an emptied node that lists only itself, while a partition hides its peers | The first `init` of a site of one node, without an uplink | An empty disk, the configuration, the command, and no message |
| `adopt` on copies of all directories, although the lost originals ran later | `adopt` after a move | The copied bytes, and the command |
| The first upload to an unmounted directory that no file of the machine names | The first upload to an ordinary directory | The path, an empty directory, and no recorded upload |
| A node overwrites an acknowledged entry, having lost power before its note of the commit was durable | It overwrites an entry that was never committed | Its WAL, and a leader without the entry |

A node that acts on the same inputs does the same in both runs. So a fix must add an input, or give up the second run.

| Added input or restriction | Why not |
| --- | --- |
| `init` waits longer | A partition can outlast any wait. |
| `init` or `adopt` asks headquarters | A site must start while it is cut off, and the partition can hide headquarters too. |
| A flag that confirms a new realm | `init` is that confirmation already. |
| A record outside the data directory | A replaced machine lacks it too. |
| `adopt` always starts a new history | That is `recover`, which the manual names for any doubt. A move would end every bare version and cursor. |
| An alarm for every overwritten entry | Each power loss under load would raise it, which hides the real ones. |
| A sync of the commit before each acknowledgement | This does decide the fourth case, on the acknowledging node. It adds a serial sync to every append, for an alarm beyond the fault bound. Not built. |

**Decision.** The first three have no fix within the promises. The fourth has one, at that cost; instead [every such append is kept](bug-uncommitted-sets-evicted.md).
