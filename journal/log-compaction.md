# Raft log compaction and snapshots

## Problem

A realm holds over 100 million events. A restart must not replay them, a follower may be down for days, and the events
themselves are never discarded.

## Options

| Option | Verdict |
| --- | --- |
| A snapshot is a copy of the state, as in etcd | Its cost grows with history. |
| The Raft log is the permanent store | An entry at 750 events/s holds one or two events, which do not compress. |
| A snapshot is a manifest, and the follower fetches the blocks that it lacks, as in TigerBeetle | Chosen. |

These were compared on paper, as were the decisions below.

**The checkpoint is a WAL record**, like the boot epochs and damage flags. A separate file would need an order against
the WAL, and a node here applies entries before its own disk has them. In one stream the order is given, and it costs no
rename or directory sync.

**A checkpoint is due** after 64 MiB, 20,000 entries or a minute. 64 MiB is about 200,000 events to replay. The whole
log after it stays in memory, because Raft reads entries under the mutex, where no disk may be waited for. The WAL is
dropped at the checkpoint whatever the followers need; the leader keeps up to 2.5 thresholds more in memory for a
reachable follower. The 64 MiB were later [scaled with the heap limit](thousand-nodes.md).

**The state machine installs a snapshot before Raft sees it.** In the library's own order the node cannot vote or
acknowledge until the install ends. If the leader dies meanwhile, the remaining holders may not have applied that far,
cannot without a leader, and cannot elect one without this node: a deadlock. It also spares a new learner the library's
rule that a snapshot must list its receiver.

**A later offer does not cancel an install.** Each round fetches what was written during the previous one, so rounds
shrink until the retained entries cover the rest. `TestLogStaysBoundedAndAFollowerConvergesUnderLoad` does this with a
fetch rate of 1.5 times the write rate. An earlier offer does cancel, since it comes from a new leader.
