# Authentication and authorization

## Problem

Jobs run commands, a site's boards can be stolen, and a site must authenticate its clients during three days without an uplink.
Several APIs share one store, and more will be added. Only the cost of TLS was measured; the other options were compared by reasoning.

## Where users and revocations are stored

| Option | Outcome |
| --- | --- |
| Ask headquarters, or use short-lived certificates | Fails while cut off |
| A stream in the realm's log | Every log is mirrored whole, so hashes would reach other realms, and `init` and `restore` need an admin before a log exists |
| Local files that are reloaded | Chosen. The cost is that an operator copies them to each node |

A reload checks every open link and stream again. Without that, a stolen site would keep its link for as long as TCP lasts.

## An older revocation list after a restart

A running node refused an older list, but the file stayed in place, so the next restart undid the revocations without a
message. The node now saves the applied list in its data directory.

| Option | Outcome |
| --- | --- |
| Save only the number, and refuse to start | One outdated deployment and a power loss would stop a whole site |
| Commit the list in the realm's log | Peers must authenticate before the log is available |
| Save the signed list, and start with the newer of the two | Chosen. The signature is its checksum, and a new CA invalidates it |

The list takes effect before it is saved, and a failed write is repeated, so a full disk delays no revocation.

## Where the rules are

Rules per API would be written three times. They are in one decorator per interface, below all APIs, and authentication is a
server-wide interceptor. A decorator that embeds its interface would pass a new method through unchecked; with a named field it does not compile.
Without TLS the decorators are absent. The refusal of forwarded appends to build streams is always on.

- **Replay with prefix limits.** Refusing every replay wider than one grant would leave a user with two prefixes without a merged order.
  The filter is narrowed to the grants' common prefix, so that the index is used, and the page is filtered afterwards.
  Grants without a common prefix scan the whole merged order; a filter with several prefixes in the store would avoid that.
- **Lists** cannot be filtered afterwards: a page continues after its last name, and an empty page has none. Each prefix is listed in turn.
- **A condition** in an append returns the stream's version, so it needs `read`. For the same reason a conflict loses its details without `read`.
  That has a cost: after an unknown outcome, the Go client cannot use `current_version` to prove a refusal, and reports `outcome_unknown`.
- **Workers** are limited by event type as well as stream kind. By kind alone, a worker could append `RunScheduled` with any command to a run stream.
- **Build queries** need `read` for a realm's whole `build/` prefix. Authorizing each underlying read was rejected, because answers also come from the scheduler's in-memory state.

## Names of workers

Any user with the `worker` role could register under another's name, or append its `WorkerStopped`, and so end that worker.

| Option | Outcome |
| --- | --- |
| The fold ignores such an event | The sender gets no error, and the worker, which follows its stream, still exits |
| Bind a name permanently | Each replaced board needs an admin |
| The node folds the stream from its last registration, and makes the append conditional on that version | Chosen. A stop, loss or drain releases the name. Workers of the release are never lost while idle, hence the drain |

`RenewWorker` stays open to the role, which saves a read per renewal. It can keep a dead worker `ready` only until its next assignment, and that costs no attempt.

## Credentials of jobs

Passing the worker's credentials lets a job end other runs. A token for jobs would appear in a stored log after `env` or `set -x`.
So jobs get the paths of a separate client certificate. A job has the worker's user ID and could read a key file or
`/proc/PID/environ`. The unit therefore takes the worker's token from a file that systemd reads as root; the worker removes it from
its environment before it starts the supervisor, and clears its dumpable flag. A test runs such a job as an unprivileged user.

## Remaining limits

| Limit | Why it remains |
| --- | --- |
| Third-party clients do not check revocations | Their TLS code is not ours. Short-lived certificates would stop a cut-off site. |
| A starting command or worker, or an empty node, accepts an older list | Without stored state it cannot tell that from a list that was never updated, and an expiry would stop a cut-off site. A running client used to forget revocations too, and now keeps them. |
| A worker is trusted with its results | A job is any command, so nothing can verify its output. |
| Status and positions show names and counts | Neither has a stream's name or content. Clients need the members to connect, and gapless positions to resume. |
| Files are not encrypted | A site that boots unattended and cut off would need the key on the same board. That is a task for the disk or the bucket. |
| The group can read a large output | Not by default: the worker creates the directory for its owner only. Workers with different user IDs need it to share one. |
| One CA | Its replacement costs availability only. |

## Cost

Alternating runs on a 32-core host at a load average of 65 to 120, so differences of a few percent are noise. The client used an admin's token.

| Measurement | Plain | TLS and authorization |
| --- | --- | --- |
| `bench append --nodes 3 --node-cores 2 --duration 3s`, appends/s | 60,655; 57,477; 65,162 | 60,041; 59,987; 63,317 |
| Its server CPU, seconds per million appends | 33.4; 29.1; 30.8 | 32.7; 30.7; 32.8 |
| `bench catchup`, 2 one-node sites with 1 million events each, 3 nodes at headquarters, seconds | 6.1; 5.4; 5.2 | 5.5; 3.5; 5.5 |
| Its uplink bytes per event | 29.78; 29.73; 29.72 | 29.79; 29.80; 29.80 |

The medians keep 99% of the append rate and 98% of the catch-up rate. An append stream authenticates once, and both paths write in batches.

## Found by tests

- The manual first gave the sensors `append` only. The deployment test failed, because the simulator reads its streams before it appends.
- Variants of the example configuration showed that an invalid uplink realm passed `LoadConfig`, and was checked only after the data directory had been opened. Loading now checks uplinks, relays and trusted realms.
