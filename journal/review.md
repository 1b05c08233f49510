# Review of builds, security defaults and structure

The orchestrator, authentication and the warnings in the docs were read for faults by a reader who had not written them.
Each fault in the next table has a test that failed before its fix.

## Faults

| Fault | Cause | Fix |
| --- | --- | --- |
| An input got two wants, and a cancel of the parent reached only one | A job change refilled the dirty queue in the middle of a round, whose decisions the state does not include | The change is handled before the round evaluates anything |
| The retry of an accepted want was refused as `overloaded` | The limit was checked before idempotency | A refusal of a want or backfill first checks whether the request is stored |
| Every worker name and deleted schedule stayed in memory | No event removed them | The last 1,000 inactive workers are kept, and drained ones |
| `15,40 2 * * *` on Lord Howe Island lost its 02:40 tick | The skipped 02:15 moves to 02:45, and the search stopped there | A second search starts at the end of the gap |
| Grandchildren survived a SIGKILL of worker and supervisor | No process was left to kill them | See below |
| An invalid users file blocked a revocation, as did a list that revoked the node itself | The files were loaded as a unit | Each file has its own fallback; only a new CA needs its list and key pair |
| An older revocation list undid revocations | Its number was ignored | It is refused; [later](security.md#an-older-revocation-list-after-a-restart) also after a restart |
| Clients sent tokens to a revoked node | They checked the host name only | Each handshake reads the list |
| A consumer skipped events after `fork resolve` | A cursor is only a number | The event's commit time is saved with it and compared on resume |
| A fenced site that reconnected was ignored without any log line | Its link is never chosen as a source, so no transfer fails | One warning per link |

## Choices

**Killing jobs with no process left.** A kill of the worker's process group was never the problem: the supervisor has its
own session. A third process would only move the problem. `F_SETSIG` makes the kernel send SIGKILL to a group when a pipe
closes. The output pipe cannot serve, because every read would signal, and a descriptor that the job inherits can be closed
by it. So the supervisor holds both ends of a separate pipe. A descendant that left the group still survives.

**A missing revocation list is an error in clients.** An optional one would protect only those who knew to copy it. It is
also required with client certificates, because a false node could give a worker commands to run.

**Commit time, not event ID, identifies a consumer's event.** Writers repeat lost appends after a restore with the same IDs.
A fork generation would have refused consumers that are still before the fork, and missed merged cursors that a restore assigns anew.

**Imported wants fail at the limit of open wants.** They first bypassed it. Pausing the import would lose no request, but the
same outbox carries cancels and outcomes, so two full realms that wait for each other would never continue. The failure
reaches the requester like any other. An input want fails too, because its requester could claim any want to be one.

**Appends from other realms are denied by default under TLS.** One stolen site could seal any stream of headquarters, which
is irreversible, or move a consumer's cursor. `{realm}` must be followed by `/`, so that `site-1` cannot write under `site-10`.

## Measurements

All on a 32-core host with a load average near 300.

A filtered list made two to four stream reads for each entry that it then rejected. It now filters on the event that the scan
has read. One page that examines 5,000 entries of a mirror, median of five requests, three alternating starts:

| List | Before, ms | After, ms |
| --- | --- | --- |
| Wants by partition prefix | 99, 727, 700 | 47, 52, 49 |
| Runs by job | 185, 1,385, 1,418 | 92, 112, 109 |

The first start had written the events itself; the others followed a restart. A filter on a final state still reads each entry.

At 50 wants/s, with five nodes, 20 workers and 200 live runs, a want cost the leader 12.8 ms of CPU and each follower 4.7 ms,
half of it in the kernel (load average 80 to 150). With three nodes and one worker it was 5.5 and 2.7 ms. The fold and the
scheduler were 10% of the leader's profile, system calls 22% and the Go scheduler 19%. The suspected hot spot in the
orchestrator was not there: a want takes five or six commits, and at this rate few can be grouped. Nothing was changed.

## Left as it is

- Any realm that mirrors this one, and is mirrored by it, can request wants, backfills and taints here. No event is
  lost, but a stolen site can cause load until it is revoked.
- A reader that pages by position across a `fork resolve`, without waiting or reopening a consumer, is not warned.
  [Read generations](read-generations.md) later solved that.
- `deadcode` reports only `fleet.NewProcess`, which the peer benchmarks use from their own module. A search for repeated
  lines found generated code, import lists and declarations of similar shape. Reading found three copies of realm pattern
  matching, now `api.MatchRealm`.
