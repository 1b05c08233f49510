# Appends that a node must discard

## Problem

With two nodes absent and the block device of a third rolled back, a realm continues without acknowledged appends. No protocol
prevents that. But the two nodes returned and overwrote the only copies without a warning.

## Which overwritten entries deserve an alarm?

| Option | Result |
| --- | --- |
| All | Every power loss under load leaves such entries. |
| Those after an election without this node | The same, whenever two nodes boot late. |
| Those at or below the WAL's commit index | That index is written up to 3 s after the acknowledgement, so a kill directly after an append escapes. |
| **Those that the node has applied**, noted in an unsynced file before the acknowledgement | Exact after a kill, for one `pwrite`. After a power loss the note can be old, so all other overwritten appends are kept too, without an alarm. |

The first three were rejected by reasoning. The node keeps events, not Raft entries: a command may have been refused, and behind a
checkpoint only events exist. An append leaves its set once the log has its event IDs, so one repetition ends the alarm on all nodes.

Raft acknowledges any message below its commit index without comparing it. The core therefore compares terms itself. The node then restarts
within its process, because subscriptions and the scheduler have seen the events. A mismatch with events that were not applied
in this boot only saves and truncates them: a restart into an empty WAL would end a realm of one node.

## Wrong guess: another history has another term

If the copy precedes the election of the lost leader, both sides elect a leader in the same term, and Raft takes their entries for equal.
Once the process test killed the leader first, a returning node answered a linearizable read with the lost event. Two changes followed:

- A realm that resumes without some voters and without a leader skips 100 to 10,000 terms.
- A booting node compares its chain hashes with the leader before it serves.

A running node compares them with one peer per second while its log grows; before, up to a day could pass. Closing that second would need
a round trip to a majority after each apply, and would still miss a bit that flips in memory afterwards.

The commands read the node's files instead of calling an API. That needs no new permission, and works while the node is down.
