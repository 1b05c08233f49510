# A majority of copied directories waits for an operator

**Problem.** A realm that restarted on older copies of all its directories kept its history ID. A token then skipped two
events, and an append with the `expected_history` of a lost version was accepted. In the same way, an isolated copy
from before a realm's growth [led alone](bug-old-copy-second-leader.md). Both nodes knew that they were copies. The rule
"all voters are reachable, so one of them has each entry" assumed that the copies were the latest.

**Invariant.** A realm continues its history only if some voter certainly has each committed entry, or an operator says so.

| Option | Result |
| --- | --- |
| Wait only if *no* voter has an original directory | Rejected by reasoning: two old copies and one lagging original lose entries in the same way. |
| Start a new history by itself | Safe for tokens, but each move would end every bare version and cursor, and fork the mirrors' lineage. Not built. |
| Ask a linked realm | A site must start while it is cut off. |
| Wait if copies and voters without a log are a majority | Chosen. It is the exact condition under which a committed entry can be missing everywhere. |

The adoption is in memory and ends with each node's confirmation. A durable flag would be copied with the directory.
It also ends the wait for silent nodes in `members`: the latest copy knows every voter.

**Growth from one node stays.** Refusing it was proposed, so that one outdated node is never a majority of its realm.
With the adoption, a copy from before the growth no longer serves. Two cases remain, and no protocol decides them:

- A block device that is rolled back leaves no trace, so the node cannot be told from one that restarts. Refusing the growth does not help:
  a node that is rolled back to before a backup and restore serves alone too, and so do two of three founders after a growth to five.
  The fault bound therefore counts the voters of the time to which the disk returns.
- `init` on an empty directory is the operator's request for a new realm. It gets another realm ID and history, which tokens and links refuse.

**An adoption that could start no leader.** With one copy and two empty directories, the status advised `adopt`, which reported success. The empty
nodes cannot vote, so the realm stayed down, and the adoption stayed in memory for later copies. It is now refused, and the status advises a restore.

**Open.** `cp -a` of old files over the existing ones changes only their change times, as `chown` does, so that realm resumes without an adoption.
Waiting after each `chown` would close it, and would stop a realm whose volumes get a new owner at every start.

**Cost.** One command for a move of a whole realm. `realmlog dev` runs it by itself when it resumes a directory, because that holds the whole fleet.

**Tests.** `test/simulation/adoption_test.go`. Without the wait, the seeds in which a majority has copies elect a leader.

## Waiting for later members

| Fault | What happens |
| --- | --- |
| A directory is a copy from before the realm grew | The node waits 5 s for probes of later members, and for an answer of every node in `members` that the copy does not know as a voter. A sole voter never leads once a probe has announced a later membership. |
| A node of a realm with one or two voters starts | It waits 1.5 s for probes of later members, unless the other voter serves. Its block device may have been rolled back. |
| `init` is run on an empty member of a running realm | It is refused once a peer has probed the node, for which one or two nodes wait until 1.5 s after their start. A realm that was founded in a partition refuses requests while more such peers, with a majority, probe it than it has voters. |
