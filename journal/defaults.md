# Defaults that could lose data, leak it or give a wrong answer

**Problem.** A caveat in a manual protects only its readers. Every warning, limit and safety option in the docs, the help
texts, the configuration, the units and the Go client was listed, with every `slog.Warn` call. Rows marked *run* were tried on
real processes with one node per realm, by a script or a test. The others were judged from the code and the existing tests.

## Changed

Each has a test that failed before the change. All but the last were also reproduced on real processes.

| Default | What happened | Now |
| --- | --- | --- |
| `replay --consumer NAME --since 2s` | After 3 s without the consumer, it skipped an event | The first `Since` is saved with the cursor |
| `replay --consumer NAME --until TIME`, merged | A site's older backlog moved the cursor past a newer event, which no later run printed | Refused without `--realm` |
| `append --id "$UNSET"` | Each retry stored the event under a new UUID | Refused |
| `dev --data-dir .` beside `certs/`, the default of `cert ca` | It adopted that CA, replaced the key of `hq-1` and issued further certificates. It also overwrote `config/hq-1.yaml` | Refused |
| `cert revoke` after the CA was restored from a backup | The new list had the applied list's number, so a revoked admin could read again | A node applies the union of its lists |
| The grant `read:site-1` | It covered every realm whose name starts so | Refused |
| A large output in an existing `--output-dir` | Mode 0644 | 0640; the worker's unit also has a private state directory |
| An uplink to another host without `tls` | Only listen addresses needed `--insecure` | Uplinks need it too |

**Revocations.** Refusing a list that omits an applied entry would also refuse its new entries, and for as long as the CA
is not repaired. Saving serial numbers would need a new format with a checksum. Concatenated signed lists need neither, an
earlier release reads the first one, and the same file repairs the CA.

**`Since`.** Requiring an equal value, as for the prefix, would refuse every restart with a relative time. Ignoring it
after the first run would deliver a site's older backlog only if the consumer had been restarted.

**Grants.** Reading `site-1` as `site-1/` would silently empty the replays of a user who meant `site` as a prefix.

**`dev`.** Refusing every directory that is not empty would also refuse one that holds only the output of `dev` itself.

## Changed on a second review

The first review left these six with a note in the manual.

| Default | What happened | Now |
| --- | --- | --- |
| Consumers in `partition show` | They were cut after 1,000 without a sign. So were blockers, a taint's partitions, a run's want IDs, messages and the console's previews | Each says that it is cut |
| A user name that is removed and added again | Its unrevoked certificates authenticated again | Certificates issued before the removal stay invalid |
| Two restores over HTTP or gRPC with one `incarnation_id` | Equal cursors for different events | Each starts its own incarnation after the fence's |
| Importing a file without IDs again after it has grown | Its old lines were stored twice | Refused until `--overlap` says whether they are new |
| A backward stream read in Go or gRPC without a start | It started at version 0 | Go starts at the newest event, and gRPC refuses it |
| `replay --consumer` into a pipe whose reader exits | Events in the pipe's buffer counted as printed | A page counts once it is read and the reader has stayed for 250 ms |

**Users.** `user` commands lack the CA's key, so they cannot revoke. `NotBefore` is 1970 for boards without a clock, so the issue
time went into the certificate's URI. Only the clocks of the machines that run `cert` and `user` are compared, never a node's.
Recording when a user was added was rejected at first, because it refuses a certificate that was issued just before. The third review reversed that.

**Restores.** A mirror recognizes a fenced source by its last incarnation. With a purely random second ID, a site that was fenced
again before it had shipped anything would raise a fork alarm. The ID therefore starts with the fence's, and no peer format changes.

**Imports.** A grown file and another file that starts with all lines of an earlier one are equal byte for byte, so either guess is
wrong for someone. Finding the case needs no saved state: each prefix of the file gives the ID that its import would have
stored first, and one append with an impossible expected version tests 5,000 of them. Derived IDs are unchanged.

**Backward reads.** Taking 0 for the newest event would keep the Go type, but a hand-written pagination that reaches 0 would then
start over. A pointer makes the compiler name each use.
In gRPC the new default was itself a wrong answer: an earlier client omits a start of 0, and silently got the newest event.
The node cannot distinguish the two, so gRPC now refuses a backward read without a start. The Go client always sends one.

**Pipes.** An empty buffer is not enough, because `head` reads a block and discards the rest. Waiting after each page would allow
four pages per second, so the acknowledgements trail the writes instead.

## Changed on a third review

| Default | What happened | Now |
| --- | --- | --- |
| A user deleted in an editor, and added again with `user add` | Its unrevoked certificates authenticated again | A new entry refuses the certificates issued before it |
| `replay --consumer NAME --since 1h`, whose first run is empty or killed before its first save | The next run computed a later `Since`, and skipped the events in between | `Since` is saved at the start |

**`Since`.** The extra event has no cursor, and is written once per name and selection. It does not fix the selection, because a misspelled type would then use up the name.
The first version silently ignored a retry with `--since 1d` after an empty run with `--since 1h`. An earlier `Since` now replaces the saved one until there is a cursor.

**Users.** After such a deletion the file is equal to one that never had the name, so `user add` must treat every new name as reused.

| Option | Verdict |
| --- | --- |
| List every name ever added, outside the entries | It keeps a certificate issued before a first `user add` valid. But it misses existing files, a regenerated file, and an operator who deletes every line with the name. |
| A random user ID in the entry and its certificates | It needs no clock, but `cert client` would need the realm's users file, which changes every documented call. |
| The time of the addition in the entry | Chosen. The manual already ran `user add` first. The other order now gets an error that names the next command. |

`removed` stays, because it covers an entry that is written in an editor after `user remove`. Its time cannot stand in for the
addition's: the name may have had another user since.

## Not changed, although a wrong result is possible

| Case | Observed | Why it stays |
| --- | --- | --- |
| A bare version or KurrentDB revision after a restore | *Run:* `--from 2` was refused until the stream had a new version 1, and then skipped it | Versions have no gaps and the lost ones are unknown, so both histories issue the same number. The two requests are equal byte for byte |
| An expected version after a restore | *Run:* accepted once the stream had reached it again | The same. A required founding ID would break the documented append and every KurrentDB client; an optional one changes no default |
| A bare cursor after another `init` | *Run:* refused until the new log had reached it | A position is a valid cursor in a new realm, and empty disks cannot tell a first `init` from a second |
| Importing a file without IDs again after an edit | All its lines are stored again | It cannot be told from another file that shares some lines |
| A pipe's reader that buffers events, and exits more than 250 ms later without using them | They count as printed | A pipe has no acknowledgement. The Go consumer has one |
| A user that is both deleted and written again in an editor | Its unrevoked certificates authenticate again | No command has run, and a node may never see the file in between. The result is equal to a file in which only the grants were edited |
| Every site mirrors all of headquarters | That includes other sites' appends to `hq/inbox/` | A mirror is one chain of hashes. Such appends are denied by default |
| Outputs above 16 MiB | They have one copy, outside backups | They can be rebuilt, and a missing one fails its consumer |
| A node or `dev` without TLS; the control API | Every local user is an admin, or can stop processes | They use loopback only and refuse other origins. `dev --tls` protects the data |
| Clients without the current revocation list; the `worker` role; a job's user ID | See the [limits](../docs/security.md#limits) | Each needs a stolen credential or the right to define jobs |

## Safe as they are

| Subject | Verdict |
| --- | --- |
| File modes | *Run* with umask 022: of a TLS fleet's data, logs, configurations, keys, tokens and a backup, only certificates and the revocation list were readable by others |
| Metrics, console, status, backup, pprof | *Run:* 401 with TLS. pprof exists only in nodes of a local fleet. Health checks and KurrentDB discovery show no events |
| Secrets | *Run:* none in logs, process arguments, the control API, job environments, or the errors for a malformed token and an endpoint with a password |
| `init` or `restore` of a founded realm; `restore` and `member remove` without `--yes`; removing the last voter; `fork resolve` without a fork; `backup` onto a file | *Run:* all refused |
| A fence of a site that is only cut off | *Run:* headquarters shows the link as down and the site keeps its events. A backup, a restore and `fork resolve` shipped them |
| `job delete`, `user remove`, `cert revoke`, `cert ca`, `user add`, `taint create` | The first three ask, the next two replace nothing, and a taint deletes no event |
| `bench`; `dev` without `--data-dir` | The first ignores `REALMLOG_ENDPOINT`. The second says at its start that it deletes its data |
| `--insecure`, `--stale`, `--overwrite`, `--pass-env`, `--job-cert`, `relays`, `trusted_realms`, `remote_appends` with TLS, `founding_id=current` | Off by default |
| The Go client | Credentials need TLS, reads are linearizable, and an omitted `ExpectedVersion` is 0, which is checked |
| Limits of size, connections, memory, disk space and open wants | A request waits or is refused, and a killed node recovers. A cut list or page has a continuation or is marked as truncated |
| A schedule's `catch_up`; a lease lost in an outage; a truncated log | They cost derived data only |
| Warnings that truncate, rebuild or set aside data | They concern indexes, checkpoints, or bytes that contradict the committed history |
| Warnings that skip a build event, a run's result or a saved revocation list | The event stays in the log, the run ends with its lease, and the configured list still applies |
| All other warnings | They announce a retry, a wait, a closed connection or slower operation |
