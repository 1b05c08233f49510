# Which outputs and messages a site keeps

Two opposite faults of checkpoints stopped builds at a site. That of a mirror kept every message and exported output, so the disk filled without a fault.
That of the own log never regained an output that it had dropped once, so a cut stopped its consumers on every worker that had not cached it.

## Mirrors

**Invariant.** The checkpoint of a mirror omits only what no state that the site can reach, or be restored to, reads.

| Reader | Why it finds what it needs |
| --- | --- |
| A new run, a stale instance in use, `--last-good` | All select the last `PartitionBuilt` record. Only earlier runs of a partition are freed |
| A live run | The writer folds the own log to its end, and keeps those inputs |
| A run that is scheduled during the deletion | Its mirror has the successor, which is below the floor |
| A restored origin | Only a successor below the floor counts, and a mirror keeps its floor only if the new history shares that prefix |
| A restored site | The cursor was committed before the floor. Without its mirrors, it copies them again |
| A rebuild of the build state | It reads only the own log |

Options that were rejected, by reasoning:

- Keep the needed outputs and free the rest. A filtered copy has no run streams, and an output can arrive before its partition's records. So the writer collects the *replaced* runs, and keeps an unknown one.
- Use the fold in the own checkpoint. A site that deletes only its mirror has none, and an old one lacks the live runs.
- Skip deleted messages wherever the import meets them. A node that is replaying its log can report a kept event as deleted, which would lose a request silently.
  The import skips only when it restarts after a restore of the origin, and never beyond its old cursor.

That restart was easy to miss: it read the outbox from version 0, and would have stopped for good at version 1. Nodes of format version 2 still do, so messages are freed from version 3.

**Cost.** Each deletion folds the local build events once more, reads the mirror's partition records, and holds one map entry per run. Records and invalidations still accumulate.

## The own log

**Invariant.** Once a run has read an output, the output or a copy is above the floor, and the checkpoint keeps that while runs read it.

- A copy can have 32 appends, and its writer can die or race. With one stream per attempt, a reader would have to list streams. With a start marker, each new writer would restart the others' work.
  In a ring, where version V has chunk V mod N, any N consecutive events are a copy, and the loser of a conflict just stops.
- N is in the stream's name, because the policy of a checkpoint reads no payloads. It keeps N events, so copies do not accumulate.
- A worker can append wrong bytes. Readers verify the instance's hash, and the next connected run replaces them.
- The copy is read first, because a read through a stalled uplink is retried without a limit.

**Cost.** A worker cannot tell a kept event from one that came through the uplink, so it copies every output below the floor, once per retention window. An old output in use is stored twice.
A read option that refuses the uplink would avoid that, but adds to the public API. The copies cross the uplink like any event.

This replaces the [cache of each worker](bug-deleted-output-never-kept-again.md).

## The resulting rules

Runs and `partition cat` prefer the copy of an output if it has the instance's hash. A worker may append one only for an input of its own run. A checkpoint can have both an output and its copy.

The checkpoint of a mirror keeps its build streams, except:

| Of the deleted events | It omits | Because |
| --- | --- | --- |
| Messages for this realm | Those before the import cursor, if the mirror has the cursor's event | Every backup with the checkpoint has the cursor. After a restore of the origin, the import repeats only the kept ones |
| Outputs | Those whose partition has a later instance among the deleted events, unless a live run reads them | Every history of the origin that keeps the prefix has that instance. The last one stays, even if stale or tainted |
| Logs, copies, and most events of runs, queues, the lease clock and the inbox | All | No build reads them in a mirror |

Partition records, invalidations and the answered requests stay, so a checkpoint still grows with the count of runs, but not with their outputs.
