# Audit of the promises

## Problem

The fault suite ran without TLS, through two of five client interfaces, and with forward replays only. Reads,
subscriptions, block encoding and admission were optimized after it was written. docs/guarantees.md lists the promises.

## Decisions

**A second load, not a changed one.** The new requests come from a loop of their own, so each existing seed keeps its
plan. For the same reason the fault class `member` is not in the soak's default.

**Lossy clients are checked against the same log.** The KurrentDB protocol returns no position, seal or duplicate flag,
and it and the command line report conflicts as text. A separate, weaker check per client was rejected. Instead an
operation says what its answer lacks, and the checker predicts the rest from the final log. This and filters on the merged
order raise the checker's memory from 9 to 41 bytes per event.

**Promptness is checked only where it is exact.** A paused node also delays a refusal, so a required share of prompt
refusals would have been either weak or flaky. `prompt_refusal` skips appends near other faults, and has a plan with
one silent link. In a soak with all faults it checks almost nothing.

## Planted bugs

Each was planted in a copy of the product, up to three per copy, and run once against a 20 s plan on a loaded machine.

| Bug | Reported as |
| --- | --- |
| Replays ignore grants; stream reads ignore grants; a listing always claims its end | `merged_order`, `one_order`, `remote_prefix`, `subscription`, `authorization`, `listing` |
| A backward cursor is off by one; KurrentDB appends ignore the revision | `merged_order`, `one_order`, `remote_prefix`, `linearizability` |
| gRPC rounds time bounds down; the command line ignores `--id` | The checks of replays, `durability`, `linearizability` |
| Link timeouts are ten times as long | `prompt_refusal` |
| A page's buffers return to their pool before gRPC has sent them | Missed at first; then `merged_order`, once |

I expected occasional long pages to expose the last one. It needs a second long page to be encoded on the same node while
the first waits for flow control. One request in 50 is now six concurrent long pages on one endpoint.

A history cannot show a lost wake-up, because a waiting read repeats itself every 1 to 5 s. A test now appends each event
only after the previous one arrived. It also passed in a copy with those timers set to hours, and failed there once stream wake-ups were removed.

## Unreadable sectors

A sector that always returned EIO kept a node from booting. With the fix disabled, the new simulation fails for the WAL,
the identity file, every tail and four segments.

| Option | Verdict |
| --- | --- |
| Treat every EIO as corruption | The nodes of a site share a power feed. A brief failure of three disks would discard three WALs and need a restore. |
| Count failed boots in a file | It needs a supervisor that restarts the node, and state on the suspect disk. |
| Repeat the read, with a synced write before each repetition | Chosen. A disk that writes but cannot read one page five times has lost that page. |

An event log keeps the readable pages, with zeroes for the rest, so only the affected blocks are fetched. The file is
replaced, not repaired in place: Linux reads a page before it changes a part of it, so that write fails too. The WAL is
discarded whole, because zeroes at its end would pass for a torn write. This ran on the simulated disk only.

## A valid want was refused

Seed 399752100 got `failed_precondition` for a want. Its site mirrored the owner through headquarters and also accepted a
direct link from it. All its nodes were killed before they had saved that contact, so they took the owner for relayed and
looked for their name in its declared mirrors. The owner declared only relayed realms. The same check fails wants with
remote inputs. A realm now declares all its mirrors, so a permanent answer rests on the log and not on a node's contacts.

That fixed one case of the class. In seed 283704149 an uplink failed 1 ms before the owner's first declaration, and the
cut-off site refused its wants. The absence of an event in a mirror proves nothing, so only a declaration that omits the
requester now causes a refusal. The price: a want for a relayed realm that has no jobs stays pending.

## Results

The other runs found no violation, and reading the optimized paths found no defect. The host had 32 cores and a load
average of 20 to 320. The first three runs had TLS, every interface and every fault class.

| Seed | Nodes | Faults for | Faults | Acknowledged events |
| --- | --- | --- | --- | --- |
| 2896483864 | 15 | 120 s | 156 | 113,738 |
| 4287953901, up to 100 events per stream and append | 6 | 100 s | 75 | 540,543 |
| 46791823, race detector | 6 | 90 s | 69 | 14,381 |
| 1125555210, TLS; members, disks, outages, partitions and links | 10 | 170 s | 135 | 85,584 |
| 4101334631; members, kills, outages and links | 11 | 170 s | 236 | 121,644 |
| 3860964241, all classes | 15 | 120 s | 184 | 188,261 |
| 399752100, after the first fix | 15 | 120 s | 166 | 470,973 |
| 283704149, after the second fix | 15 | 120 s | 196 | 219,922 |

On two cores with the race detector, the new short plan passed with only one successful KurrentDB append, because its
commands saturated the host. Its rate now follows the count of cores, which gave 12 and 14.

## Second audit

The promises were listed again from the manual. docs/guarantees.md lacked 17 rows, mostly on restores and builds.
Of the build API, histories had only the creation of wants.

A throwaway Python client, which shared no code with the checker, ran beside the soak with tokens and client certificates. It covered
server-sent events with their real IDs, waiting reads, conditions, binary data, killed imports and consumers, backups, status, and builds with
remote inputs, schedules, backfills and taints. It checked its record, and the lineage in the final logs, itself. A Go probe did the
same for KurrentDB filters, checkpoints and stream subscriptions. Two of the checks became permanent: `build_state` and confirmed positions.

| Finding | Action |
| --- | --- |
| Seed 3831628400: after an outage and the loss of a disk, headquarters refused a valid taint with `unknown_realm`. Builds took the mirrors from the node's status, without a read barrier. A list of all realms could silently omit sites for the same reason. | Both now confirm the node first. The status also lists a committed origin before the shipper's next step. This was the third wrong refusal that rested on a node's own view. |
| A consumer that was killed and restarted at once stopped with "another process has saved a cursor", twice in one run. The likely cause is a save of its predecessor that committed late. | Stated as a limit at first, and [fixed later](#a-late-save-of-a-killed-consumer). |
| The checker expected an upper-case UUID back from the KurrentDB protocol. | Fixed in the checker. |
| My first `build_state` reported shrinking mirrors. A third realm can learn a want's outcome from the requester's mirror or the owner's. | Such answers are not recorded. |

Thirteen bugs were planted, in two copies, and run against the tests that docs/guarantees.md named or was about to name. Five passed:

| Planted bug | Action |
| --- | --- |
| A backup skips its read barrier | A new test on an isolated follower. The old one used the leader. |
| A stale read ignores `min_position`, on which workers rely | A new test on an isolated follower |
| A success is not conditional on its inputs' versions; a unary conflict is not redacted | Other tests assert these, and are now named. |
| A damaged node serves stale reads | A new test on an old copy of a disk, which failed in 20 of 20 runs with the bug. The old test's node is empty, which a second condition refuses. |

These runs found no violation. The host had a load average of 70 to 230, and the data was on tmpfs. All but the upgrade had TLS.
The first two precede the fix.

| Seed | Nodes | Faults for | Faults | Acknowledged events |
| --- | --- | --- | --- | --- |
| 1719133283, as `make audit` | 15 | 120 s | 120 | 51,086 |
| 31093312, up to 500 events per stream and append; kills, disks, outages, links and members | 8 | 240 s | 137 | 1,823,230 |
| 2099031818, all classes but `full`, with the throwaway clients | 15 | 150 s | 350 | 8,600 |
| 76361116; full disks, kills, outages, partitions and links | 8 | 100 s | 48 | 33,623 |
| 1842151103, rolling upgrade from 81a38e8; kills, links and workers | 6 | 80 s | 71 | 42,850 |
| 3458660984, as `make audit` | 15 | 120 s | 192 | 225,635 |
| 3734670228, all classes but `full`, with the throwaway clients | 15 | 120 s | 277 | 142,526 |

Not checked on histories of the fault suite: what only the throwaway clients covered, and builds as a restricted user.

## A late save of a killed consumer

One late save cannot be told from a live process's save, but two can. A killed process's saves expect a version no higher than the one
that its successor loads, so at most one commits afterwards. A test that delays one save reproduced the error.

| Option | Verdict |
| --- | --- |
| Claim the name with a conditional append at each start | It detects every overlap. But each idle run from cron adds a permanent event that all mirrors store, and a full disk prevents the start. A mistaken second command always stops the established process, and two supervised ones can fence each other before either saves. |
| Wait before loading the cursor | No delay bounds a commit during an election. |
| Let the first save overwrite exactly one other | Chosen. It adds no write and changes no stored data. The other save must have the same selection, and a cursor that is not before this consumer's start. |

The cost: two overlapping runs that each save only once now both succeed. Before, both received the events too, but one ended with an error.

## Third audit

A model that had written none of the code repeated the check on bf0869f, after the last fix. Every test and check that docs/guarantees.md
names exists. The page lacked five promises and several limits, among them that the memory budgets are not a hard bound and that builds resume beside a stalled taint.

These are all runs, and none found a violation. Each was `make audit`: TLS, 15 nodes, 6 workers and 120 s of faults. Two or three ran at once on 20 cores,
at a load average of up to about 120.

| Seed | Data | Faults | Acknowledged events | Longest time without an acknowledgement |
| --- | --- | --- | --- | --- |
| 1594669296 | tmpfs | 162 | 170,358 | 3.6 s |
| 1225263553 | ext4 | 172 | 176,370 | 3.1 s |
| 1777461902 | tmpfs | 189 | 197,125 | 3.3 s |
| 1121671068, with `full` in place of `disk` and `member` | tmpfs | 169 | 142,699 | 2.0 s |
| 4104655711, with the throwaway clients of the second audit | tmpfs | 209 | 235,173 | 3.0 s |

In the last run, those clients checked 217,000 events each from server-sent events and killed consumers, 48 imports, 75 backups, 1,654 runs and
12 KurrentDB subscriptions. `prompt_refusal` examined no append in any of the five, so only [its own plan](fault-suite.md#plans-that-do-not-share-the-host) checks that promise.

## Libraries added since the release

The calls of minio-go v7.4.1 were read against its source. Each mismatch first failed in a test. The tests of the bucket pass with versitygw and SeaweedFS; none ran against Amazon S3.

| Assumption | What happens | Fix |
| --- | --- | --- |
| A store honors `If-None-Match` or refuses it. | Nothing checked that. If it ignores the header, two writers commit one manifest number, and one takes the other's segments for orphans. | Each epoch first requires a refused write of a probe object. |
| A short object is `io.EOF`, as in a directory and the simulated store. | A bucket gave `io.ErrUnexpectedEOF` or `InvalidRange`, which count as transient, so a truncated segment or stream table was not treated as lost. The contract's test accepted any error. | `Content-Range` and `InvalidRange` decide. |
| `io.EOF` means a short object. | A response without its body gave it too. | It is `io.ErrUnexpectedEOF`. |
| `NoSuchKey` comes from the store. | The library gives that code to any 404 without an error document, as from a proxy without a route. | It requires the document. |
| A ranged read returns the range. | The library accepts status 200 with the whole object, whose first bytes were returned. | The offset is compared. |
| Deleting a missing key succeeds. | Other clients' issue trackers report 404 from Google Cloud Storage. | `NoSuchKey` is a success. |
| Status 400 is permanent. | The library retries `RequestTimeout` and status 408; our loop for uploads did not. | It does. |

These hold: uploads are single requests with `Content-MD5`; the `*` of the condition is unquoted; a range of one byte at offset 0 is encoded correctly;
listings follow continuation tokens; a missing bucket is no missing key; every request of the archive has a timeout. The credential chain
discarded the error of a malformed credentials file and sent anonymous requests. A request now fails with that cause, without the offending line, which may have a secret.

No mismatch was found in go-yamux's `Ping`, `Close` and stream limits, or in parquet-go's `SkipPageBounds`, which omits the column index instead of writing zero bounds.
For arrow-go and regexp2 only the calling code was read.

## Fourth audit

A model reviewed the latest changes and then repeated the check on the code of a988a4a. Of that code, it wrote only the first two fixes below.

| Finding of the review | Action |
| --- | --- |
| A running consumer took another process's save of an earlier `Since` for a late save and overwrote it, so the events in between were skipped. | It now stops. The new test fails without the fix. |
| If the node chosen for a retried read was down, the read returned to the refusing leader. On three fake nodes, with one down and refusals of 5 s, 49 of 200 reads failed. | The client probes the next node, and none failed. That measurement is not a permanent test. |
| docs/guarantees.md lacked five promises and several limits, and said that `verify` stops a diverged node. | Corrected. Only the background pass does that. |

These are all runs, and none found a violation. Each was `make audit`. Two or three ran at once on 32 cores, at a load average of up to about 230.

| Seed | Data | Faults | Acknowledged events | Longest time without an acknowledgement |
| --- | --- | --- | --- | --- |
| 165809133 | tmpfs | 165 | 142,048 | 3.7 s |
| 2198460936 | tmpfs | 175 | 146,277 | 3.4 s |
| 4221380827 | ext4 | 170 | 163,901 | 4.8 s |
| 141687377, with `full` in place of `disk` and `member` | tmpfs | 161 | 130,988 | 3.8 s |
| 2373141677, with the throwaway clients | tmpfs | 162 | 208,302 | 3.7 s |

The throwaway clients were made stricter. They no longer accept "another process has saved a cursor", and they add consumers with a relative
`--since`. They also check that no run is scheduled between the steps of a taint, and that its instances satisfy no later want.
They covered 581 consumer processes, each restarted at once after a signal or an error, 97 applied taints, 1,701 runs, 40 imports and 70 backups.

`prompt_refusal` again examined no append in these runs. Its own plan, which has no TLS, passed with 83 refusals.
The checker's retrying Go client uses all nodes, but how often it retried a refused read on another was not counted.
