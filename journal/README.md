# Journal

One file per design decision: the problem, the options with their numbers, and what failed.
Each `bug-*.md` describes one bug: who found it, its cause, its fix, its test and its cost. [promises](promises.md) lists what the testers check.
Hashes from between eaad2ed and 4e80d14, and from between 95c02e4 and 4250d2a, no longer resolve, because each of those ranges is now one commit.

## Goals and measurements

| Entry | Question |
| --- | --- |
| [main-job](main-job.md) | Which job and number decide the architecture? |
| [baseline](baseline.md) | Which commit are later ones timed against? |
| [benchmark-method](benchmark-method.md) | How is load generated and verified? |
| [builds-benchmark](builds-benchmark.md) | How is the orchestrator measured? |
| [peer-benchmark](peer-benchmark.md) | What are the best configurations of NATS and etcd? |
| [thousand-nodes](thousand-nodes.md) | What limits 1,000 nodes on one host? |
| [three-thousand-sites](three-thousand-sites.md) | Where does the time go when a chain of 3,000 sites reconnects? |
| [full-size-catch-up](full-size-catch-up.md) | What do striping and parallel packing gain with 3,000 sites? |
| [final-measurements](final-measurements.md) | What did every run behind the published figures give? |

## Consensus and recovery

| Entry | Question |
| --- | --- |
| [stream-concurrency](stream-concurrency.md) | Are appends decided at apply time or on the leader? |
| [raft-library](raft-library.md) | Which Raft library, and what surrounds it? |
| [core-structure](core-structure.md) | Which types own the state of consensus, and what is asserted? |
| [commit-interval](commit-interval.md) | Can an append cost 1 ms of CPU time? |
| [group-commit](group-commit.md) | How are appends grouped and forwarded to the leader? |
| [elections](elections.md) | How is failover fast without spurious elections? |
| [recovery](recovery.md) | How does a node with an old, empty or damaged disk rejoin? |
| [log-compaction](log-compaction.md) | What is a snapshot, and when is the WAL dropped? |
| [wal](wal.md) | How is a torn tail distinguished from damage, and what does Linux guarantee? |
| [lost-wal-records](lost-wal-records.md) | How does a node notice a damaged last record, old files or a deleted directory? |
| [discarded-appends](discarded-appends.md) | What happens to acknowledged appends that the realm has lost? |
| [rebuild](rebuild.md) | Why does a rebuild raise the live p99? |
| [realm-clock](realm-clock.md) | What happens when all clocks of a realm are wrong? |
| [format-versions](format-versions.md) | How do formats change while two releases run together? |
| [undecidable-restarts](undecidable-restarts.md) | Which losses after `init`, `adopt` or a rollback can no node detect? |
| [adoption](adoption.md) | When may a realm continue from copied directories? |

## Storage

| Entry | Question |
| --- | --- |
| [block-encoding](block-encoding.md) | How few bytes can an event take? |
| [event-log-recovery](event-log-recovery.md) | How does a log reopen and repair itself? |
| [event-id-index](event-id-index.md) | Sorted runs or Pebble for event IDs? |
| [index-size](index-size.md) | Where do the bytes on disk go, and what bounds the memory of ID filters? |
| [stream-index](stream-index.md) | How are streams and types indexed? |
| [merge-log](merge-log.md) | How is the merged order recorded? |
| [segments](segments.md) | How does a mirror get by with three of the nodes of headquarters? |
| [archive](archive.md) | How does headquarters keep years of events in a bucket, with constant metadata? |
| [retention](retention.md) | How does a site delete events and still refuse every duplicate? |
| [archive-identity-and-gaps](archive-identity-and-gaps.md) | How does a realm know its archive, and what that has lost? |
| [archive-bundles](archive-bundles.md) | How many requests does the archive of 3,000 sites make? |
| [deletion-permits](deletion-permits.md) | What evidence allows a deletion? |
| [retention-of-outputs-and-messages](retention-of-outputs-and-messages.md) | Which outputs and messages does a site keep? |

## Shipping

| Entry | Question |
| --- | --- |
| [links](links.md) | Who dials, and how is a silent link noticed? |
| [log-transfer](log-transfer.md) | How does a transfer fill a link without queueing? |
| [columnar-encoding](columnar-encoding.md) | How few bytes can real events take on a slow link? |
| [parallel-packing](parallel-packing.md) | How does packing keep up with a fast link, and which links pack? |
| [lossy-links](lossy-links.md) | What fills a long link that loses packets? |
| [watermarks](watermarks.md) | When is a mirrored prefix committed? |
| [mirrors-through-raft](mirrors-through-raft.md) | Should mirrored events pass through Raft? |
| [exports](exports.md) | How does a site get only a part of the log of headquarters? |
| [pacing](pacing.md) | How does catch-up yield to live appends? |
| [background-scheduler](background-scheduler.md) | How do catch-up, replay and repair share what live work leaves? |
| [stragglers](stragglers.md) | How does a catch-up use every machine, whichever is slow: striping or four writes? |
| [slow-nodes](slow-nodes.md) | What waits for a slow node or after a stall, and would erasure coding help? |
| [catch-up-at-scale](catch-up-at-scale.md) | What limited the full-size catch-up, and what breaks at 2,000 sites? |
| [catch-up-interference](catch-up-interference.md) | What delays the slowest live appends during a catch-up? |
| [catch-up-with-tls](catch-up-with-tls.md) | What does TLS cost a catch-up? |
| [partial-blocks](partial-blocks.md) | How does a transfer continue within a block? |
| [hidden-partitions](hidden-partitions.md) | What may a site learn about partitions that are not exported? |
| [priority](priority.md) | How do alarms and results overtake a backlog without reads moving backwards? |
| [control-plane](control-plane.md) | How did the cost of headquarters stop growing with sites times nodes? |
| [live-path](live-path.md) | What does a live batch cost headquarters, and how do thousands of mirrors share one sync? |

## Restores and histories

| Entry | Question |
| --- | --- |
| [forks-and-restore](forks-and-restore.md) | How are two histories of one realm kept apart? |
| [duplicate-realms](duplicate-realms.md) | Which of two realms with one name is the origin, and which copy does a restore use? |
| [read-generations](read-generations.md) | How does a reader notice a replaced history? |
| [history-identity](history-identity.md) | What replaced generations and founding IDs? |
| [fleet-sized-answers](fleet-sized-answers.md) | How do tokens, status, metrics and the console stay small with 3,000 sites? |
| [restore-sources](restore-sources.md) | How does a restore point continue a survivor or a backup, and what if no source has a mirror's end? |
| [restore-planner](restore-planner.md) | Which copy of each log does a restore take? |
| [standby](standby.md) | How do sites find a promoted standby, and who may fence the old headquarters? |
| [headquarters-rank](headquarters-rank.md) | Which of two data centres that serve headquarters is fenced? |
| [promotion-in-place](promotion-in-place.md) | How do a promotion and a recovery avoid copying the logs? |
| [bug-promotion-losses](bug-promotion-losses.md) | How could a promotion lose large outputs, or a committed entry? |
| [bare-versions](bare-versions.md) | How is a version without a history treated after a restore? |

## Appends

| Entry | Question |
| --- | --- |
| [client-protocol](client-protocol.md) | How does the client multiplex, retry and fail over? |
| [append-throughput](append-throughput.md) | What limits appends per second? |
| [append-cost](append-cost.md) | Where does the CPU time of an append go? |
| [append-latency](append-latency.md) | What costs time and CPU at low rates? |
| [wake-ups](wake-ups.md) | How does a commit avoid waking threads? |
| [release-regressions](release-regressions.md) | What became slower after the first release, and why? |
| [fix-costs](fix-costs.md) | What do the fixes on the append and shipping paths cost together? |
| [removed-optimizations](removed-optimizations.md) | Which optimizations gain 5% by themselves? |
| [overload](overload.md) | How does a node refuse an overload and stay within 2 GiB? |
| [retry-overload](retry-overload.md) | Why did retries keep a realm down after a stall? |
| [many-clients](many-clients.md) | What does a client cost, and when should it use a follower? |
| [node-budget](node-budget.md) | How does one budget bound the memory for all clients? |
| [import-identity](import-identity.md) | Who names the events of an import? |
| [mqtt-ingestion](mqtt-ingestion.md) | How do devices resend to any node without a loss or a duplicate? |
| [mqtt-sessions](mqtt-sessions.md) | How does a session have one connection, and what does that cost? |

## Reads

| Entry | Question |
| --- | --- |
| [read-throughput](read-throughput.md) | What limits replay and subscriptions? |
| [read-memory](read-memory.md) | How is the memory of stalled readers bounded? |
| [bulk-replay](bulk-replay.md) | How does a replay reach the speed of the network? |
| [merged-reads-of-many-origins](merged-reads-of-many-origins.md) | Why was the merged order of 3,000 origins slower than the live load? |
| [consumer-groups](consumer-groups.md) | How is a replay divided among members, and how do leases work without heartbeats? |
| [replay-interference](replay-interference.md) | Where do appends wait beside 20 replays? |
| [replay-one-machine](replay-one-machine.md) | What do TLS and real data change for replays, and where does a following consumer wait? |
| [arrow-and-parquet](arrow-and-parquet.md) | How do other languages replay quickly? |
| [kurrentdb-adapter](kurrentdb-adapter.md) | How does the KurrentDB protocol map onto realms? |
| [kafka](kafka.md) | How can a bare Kafka offset never name another event, and what limits a consumer? |
| [latest-events](latest-events.md) | How is the last event of every stream found, and what does it cost? |
| [consumer-progress](consumer-progress.md) | Who knows what a consumer has processed? |
| [hidden-matches](hidden-matches.md) | Where does a replay apply a user's grants? |

## Builds

| Entry | Question |
| --- | --- |
| [build-state](build-state.md) | What does the scheduler keep in memory? |
| [build-dependencies](build-dependencies.md) | How are cycles found and taints cascaded? |
| [build-graphs](build-graphs.md) | How does the scheduler stay fast under large graphs and histories? |
| [taint-reach](taint-reach.md) | What does a taint reach after a restore or across a cut link, and what waits for it? |
| [stale-partitions](stale-partitions.md) | How do late data, new job code and missing sites reach the right rebuilds? |
| [daylight-saving](daylight-saving.md) | Which partitions do schedules and ranges name across a change of offset? |
| [run-leases](run-leases.md) | How is a run's silence measured? |
| [revoked-runs](revoked-runs.md) | When may the successor of a canceled run start? |
| [broken-workers](broken-workers.md) | How are broken, cloned and foreign workers handled? |
| [job-processes](job-processes.md) | How are all processes of a job killed? |
| [greenhouse-example](greenhouse-example.md) | How does the demo run from one binary? |
| [build-rule](build-rule.md) | Which one function says whether a partition is current? |
| [build-confirmations](build-confirmations.md) | What does a want say about a cause that only another realm can see? |
| [times-in-names](times-in-names.md) | Which digits of a name are a time? |
| [partition-times](partition-times.md) | How does a time map to a partition? |
| [mirrored-sources](mirrored-sources.md) | How are sources in other realms tracked? |
| [job-versions-and-secrets](job-versions-and-secrets.md) | What does a job's version cover, and which job gets a secret? |
| [remote-cancels-and-ttls](remote-cancels-and-ttls.md) | When does a cancel or expiry take effect in another realm? |
| [clock-repair](clock-repair.md) | What is tainted after a clock error? |
| [reads-follow-change](reads-follow-change.md) | Which origins does the scheduler read, and where does it wait? |
| [large-outputs](large-outputs.md) | How does a model reach a site without delaying its events? |

## Operations

| Entry | Question |
| --- | --- |
| [security](security.md) | Where do credentials and grants live? |
| [console](console.md) | How does the console get its data? |
| [fleet-operations](fleet-operations.md) | How do one request, a cancel and a job's version reach many sites? |
| [monitoring](monitoring.md) | What do metrics cost per append? |
| [fleet-health](fleet-health.md) | How does headquarters learn that a site is failing? |
| [local-fleet](local-fleet.md) | How does `dev` manage ports, processes and links? |
| [revocations-and-user-identity](revocations-and-user-identity.md) | Which revocations does a process enforce? |
| [enrollment](enrollment.md) | How does a machine that nothing can dial get, renew and change its certificates? |
| [enrolled-fleet-life](enrolled-fleet-life.md) | How does a site that nothing can dial survive changes and mistakes at headquarters, and how far does a revocation reach? |
| [administration](administration.md) | How do revocations and users reach every site, survive a restore of headquarters, and record who acted? |

## Tests and reviews

| Entry | Question |
| --- | --- |
| [simulation](simulation.md) | What is simulated, and which bugs did it find? |
| [build-oracle](build-oracle.md) | How are the scheduler's answers compared with the specification? |
| [fault-suite](fault-suite.md) | Which promises are checked on real processes? |
| [lasting-faults](lasting-faults.md) | Does service resume while a node stays faulty? |
| [intermittent-failures](intermittent-failures.md) | What failed when the suite ran on many machines at once? |
| [long-runs](long-runs.md) | What did the long fault runs and 100,000-seed rounds find? |
| [restore-checks](restore-checks.md) | How are promises checked across restores, and what did that find? |
| [combination-checks](combination-checks.md) | What fails when placement, retention, forks and restores meet? |
| [intermittent-unit-tests](intermittent-unit-tests.md) | Which package tests fail intermittently on a loaded host, and why? |
| [intermittent-store-tests](intermittent-store-tests.md) | Why did a test in virtual time depend on the host, and which calls must the tests of the store repeat? |
| [intermittent-client-worker-shipping](intermittent-client-worker-shipping.md) | Which tests of the client, the worker and shipping failed on a stalled host? |
| [intermittent-process-tests](intermittent-process-tests.md) | Which tests on real processes depend on timing or on the absence of elections? |
| [intermittent-fault-suite](intermittent-fault-suite.md) | Why did plans of the fault suite fail intermittently, and what did new seeds show? |
| [intermittent-end-to-end-tests](intermittent-end-to-end-tests.md) | Which end-to-end tests fail when the host stalls for seconds? |
| [intermittent-restore-tests](intermittent-restore-tests.md) | Why did tests of forks, restores and archive repairs fail at times? |
| [bug-ci-host-stalls](bug-ci-host-stalls.md) | Why did five fault tests fail only in CI, and where does the time of CI go? |
| [bug-stale-build-query](bug-stale-build-query.md) | Why did a follower answer for a want from its stale log? |
| [review](review.md) | What did a review of builds, defaults and structure find? |
| [build-review](build-review.md) | What did following a want to its output find? |
| [grpc-review](grpc-review.md) | Where did the servers and the client disagree with gRPC and net/http? |
| [audit](audit.md) | What did the audit through every API find? |
| [defaults](defaults.md) | Which defaults could lose data, leak it or give a wrong answer? |
| [first-use](first-use.md) | What needed a guess when following the README in a fresh clone? |
| [manual](manual.md) | How did the manual get below 22,000 words? |
| [release-figures](release-figures.md) | What was measured on the first two releases? |
| [held-instances](held-instances.md) | Which instance does a cut-off site read? |
| [main-job-after-fixes](main-job-after-fixes.md) | Did the bug fixes slow the main job? |
