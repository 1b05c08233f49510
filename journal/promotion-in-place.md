# Promotion and recovery in place

## Problem

A standby could only be the source of a restore onto empty nodes, which copies every log to every node. A realm without a majority needed a salvage of each
survivor, a choice among the files, and room for the file beside the old and the new logs.

## Promotion

**Invariant.** The role changes at one Raft entry. No node applies a later entry under the earlier name.

| Option | Verdict |
| --- | --- |
| Rename the directories, then bootstrap a new Raft group as a restore does | Not built. A bootstrap needs every member and drops the placement, and a node that was down would never learn of it |
| Change the realm's name in running components | Not built. Listeners, certificates, links and the scheduler all take the name at their start |
| Keep the Raft group; one entry ends the machine, and the node restarts in its process | Built. The same entry, reversed, demotes the old headquarters |

A node stores the state after the entry, with its Raft index, and that file replaces every earlier checkpoint and entry. The first idea was to let the WAL's checkpoint record the role.
But a lagging node receives the entry and later ones in one call, and cannot checkpoint between them. A node that misses the entry stores the first later snapshot in the same way,
so the peer port accepts both realm names. Commands that other nodes proposed before they applied the entry still commit after it, and are refused there.

The first version took 12.0 s with one of three standby nodes down, against 0.3 s with all. Two causes cost 5 s each:

- The leader stopped before it had announced the commit, so the follower restarted only after the next election. It now waits 200 ms.
- Each restart waited for the absent node, in case its own disk had been rolled back. A node that its own process has just stopped cannot have been, so a majority suffices.

With both changes it took 0.37 s with two of five down. Their gains were not timed separately.

The standby indexes the event IDs of its mirror of headquarters, because the own log would otherwise rebuild that index when it opens. From `promote` to the first append, with three nodes and one run each on a
machine with a load of over 150: 1.3 s with 10,000 own events, and 0.6 s with 3 million.

## What continues

| Question | Choice |
| --- | --- |
| The merged order | It starts again, as after a restore from a mirror. The standby's own order differs from that of headquarters, so it would keep no cursor either. Mirroring the merge log would keep compact tokens, and was not built |
| A consumer that restarts after a loss | It states its progress. Its lost saves are exactly the evidence of what it has received |
| A consumer without a filter | Its token had a point at its own lost save, which it never received. The client now keeps that point at the last delivered event |
| A client of a node that has changed its realm | It names its realm in each call. Without that, gRPC reconnected unnoticed, and 4 of 5 test runs got `not_found` for a want from the new standby |
| A group | It needs no reset: a kept record follows every own event that it covers |
| The archive | The first upload inherits each catalog whose chain hash the local log has. It takes no pieces, which a partitioned headquarters may still delete |
| A headquarters with deleted events | It becomes an empty standby, because a standby has no archive to read from |

## Found by operating it

| Observation | Change |
| --- | --- |
| A planned switch fenced headquarters first, so appends paused for the standby's whole backlog, and beyond the command's failure | The standby first commits the ends that headquarters offers at the request |
| The lost headquarters was rebuilt from its own files with `init`. It became a second `hq` that no lineage supersedes, and all three sites linked to it after a cut | `init` asks the other data centre. Fencing an unrelated history was not built: a returning data centre could then fence a deliberate restore |
| A prompt said that nothing is lost, and the link failed before the answer | A confirmed lossless plan implies `--planned` |
| Kafka partitions follow the order of the mirrors, which differs at the standby, so every offset of a site is refused | Open. The numbers would have to be events of the own log |

## Recovery

A recovery replaces only the Raft group. The survivor that has applied the most stages its own logs through the restore planner, and the one with the latest term supplies the uncommitted appends.
The placement stays, so lost segments are fetched as after any loss of three disks. Salvaging to a file first was not built: it needs the budget three times on a site's disk.

Members that do not run are removed, because the survivors could not elect a leader with them. A placed mirror whose nodes were removed never advanced again, so those must run. Empty replacements would join the old group again while others still have it, so a node that has left joins only by a bootstrap.

## Tests

Three role changes are repeated with a power loss at each write, by entries and by snapshots, and must end in the same manifest. The consensus simulation has the restart within a process.

## A damaged role file

A soak with new seeds (3243168953) truncated `role` and the WAL of a node after three role changes. The node repeated them from the log, found the `replaced-N` of the first time,
and took that for the progress of an interrupted move. One rename then met an existing directory, and the node exited at each start. Its peers were not affected.
The target of a move now gets a suffix if it exists. **The first fix was wrong:** it renamed the whole earlier directory, so a node with only `role` damaged set its intact logs aside and needed a peer. An independent reader found that. The power-loss tests had missed it, partly because `vfs.Memory` lets a rename replace a directory that is not empty.
While that node served its earlier role, two workers of its data centre exited with "endpoints must belong to one realm". That is unchanged.

Five more soaks followed that fix, and three passed. In seed 3061505313, the load's `realmlog replay` had no `--via` and got the documented `invalid_argument`; it now names its realm, as the appends do.
**Seed 120713168 stays open, without a test.** Bit flips hit `role`, the WAL and the own log of one node. It replayed the log as the standby, on the own log of `hq`, and asked its peers for damaged blocks of the log
`standby`, which they no longer have. Setting the own log aside whenever `role` is damaged should end that, but would also do so if every node's file were damaged. It was not tried.

## A bare cursor crossed a resolved fork (open)

A repetition of seed 3061505313, with `-duration 100s -sites 2 -nodes 3 -hq-nodes 3 -rate 30 -build-rate 2 -faults promotion,kill,pause,disk,partition,outage`, violated `one_history` once.
A `replay --follow` at a site had received positions 131 to 786 of `hq`, which an unplanned promotion lost, and was rightly refused when the site resolved the fork. The reader went back by one event and started
a new command with that event's bare cursor, which it had received 0.1 s before the refusal. That command was accepted, and delivered the new history. One node of the site had an old disk some seconds earlier, and another had lost its peers.
No reader with a token was affected. There is no test, because the cause is unknown.

| Guess | By reading |
| --- | --- |
| Cursors get the fork's offset before tokens are refused | No: both follow `hasDiverged` |
| A node that cannot read the new history accepts the token, and returns cursors with the new offset | Probably not: the archive's lineage decides |
| A stale read on a lagging node turns the cursor into points without a history | Not excluded |
| The documented confusion of offsets in a stale read, 2^-13 | Not excluded, but unlikely |
