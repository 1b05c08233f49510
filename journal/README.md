# Journal

One file per design decision: the problem, the options with their numbers, and what failed.

| Entry | Question |
| --- | --- |
| [main-job](main-job.md) | Which job and number decide the architecture? |
| [baseline](baseline.md) | Which commit are later ones timed against? |
| [stream-concurrency](stream-concurrency.md) | Are appends decided at apply time or on the leader? |
| [raft-library](raft-library.md) | Which Raft library, and what surrounds it? |
| [group-commit](group-commit.md) | How are appends grouped and forwarded to the leader? |
| [elections](elections.md) | How is failover fast without spurious elections? |
| [recovery](recovery.md) | How does a node with an old, empty or damaged disk rejoin? |
| [log-compaction](log-compaction.md) | What is a snapshot, and when is the WAL dropped? |
| [wal](wal.md) | How is a torn tail distinguished from damage, and what does Linux guarantee? |
| [block-encoding](block-encoding.md) | How few bytes can an event take? |
| [event-log-recovery](event-log-recovery.md) | How does a log reopen and repair itself? |
| [event-id-index](event-id-index.md) | Sorted runs or Pebble for event IDs? |
| [index-size](index-size.md) | Where do the bytes on disk go, and what bounds the memory of ID filters? |
| [stream-index](stream-index.md) | How are streams and types indexed? |
| [merge-log](merge-log.md) | How is the merged order recorded? |
| [log-transfer](log-transfer.md) | How does a transfer fill a link without queueing? |
| [links](links.md) | Who dials, and how is a silent link noticed? |
| [watermarks](watermarks.md) | When is a mirrored prefix committed? |
| [mirrors-through-raft](mirrors-through-raft.md) | Should mirrored events pass through Raft? |
| [pacing](pacing.md) | How does catch-up yield to live appends? |
| [catch-up-at-scale](catch-up-at-scale.md) | What limited the full-size catch-up, and what breaks at 2,000 sites? |
| [catch-up-interference](catch-up-interference.md) | What delays the slowest live appends during a catch-up? |
| [catch-up-with-tls](catch-up-with-tls.md) | What does TLS cost a catch-up? |
| [forks-and-restore](forks-and-restore.md) | How are two histories of one realm kept apart? |
| [read-generations](read-generations.md) | How does a reader notice a replaced history? |
| [client-protocol](client-protocol.md) | How does the client multiplex, retry and fail over? |
| [append-throughput](append-throughput.md) | What limits appends per second? |
| [append-cost](append-cost.md) | Where does the CPU time of an append go? |
| [append-latency](append-latency.md) | What costs time and CPU at low rates? |
| [wake-ups](wake-ups.md) | How does a commit avoid waking threads? |
| [rebuild](rebuild.md) | Why does a rebuild raise the live p99? |
| [read-throughput](read-throughput.md) | What limits replay and subscriptions? |
| [read-memory](read-memory.md) | How is the memory of stalled readers bounded? |
| [overload](overload.md) | How does a node refuse an overload and stay within 2 GiB? |
| [grpc-review](grpc-review.md) | Where did the servers and the client disagree with gRPC and net/http? |
| [kurrentdb-adapter](kurrentdb-adapter.md) | How does the KurrentDB protocol map onto realms? |
| [build-state](build-state.md) | What does the scheduler keep in memory? |
| [build-dependencies](build-dependencies.md) | How are cycles found and taints cascaded? |
| [run-leases](run-leases.md) | How is a run's silence measured? |
| [build-review](build-review.md) | What did following a want to its output find? |
| [job-processes](job-processes.md) | How are all processes of a job killed? |
| [greenhouse-example](greenhouse-example.md) | How does the demo run from one binary? |
| [security](security.md) | Where do credentials and grants live? |
| [console](console.md) | How does the console get its data? |
| [monitoring](monitoring.md) | What do metrics cost per append? |
| [local-fleet](local-fleet.md) | How does `dev` manage ports, processes and links? |
| [benchmark-method](benchmark-method.md) | How is load generated and verified? |
| [builds-benchmark](builds-benchmark.md) | How is the orchestrator measured? |
| [peer-benchmark](peer-benchmark.md) | What are the best configurations of NATS and etcd? |
| [simulation](simulation.md) | What is simulated, and which bugs did it find? |
| [fault-suite](fault-suite.md) | Which promises are checked on real processes? |
| [review](review.md) | What did a review of builds, defaults and structure find? |
| [audit](audit.md) | What did the audit through every API find? |
| [defaults](defaults.md) | Which defaults could lose data, leak it or give a wrong answer? |
| [first-use](first-use.md) | What needed a guess when following the README in a fresh clone? |
| [thousand-nodes](thousand-nodes.md) | What limits 1,000 nodes on one host? |
| [final-measurements](final-measurements.md) | What did every run behind the published figures give? |
| [long-runs](long-runs.md) | What did the long fault runs and 100,000-seed rounds find? |
| [intermittent-unit-tests](intermittent-unit-tests.md) | Which package tests fail intermittently on a loaded host, and why? |
| [intermittent-process-tests](intermittent-process-tests.md) | Which tests on real processes depend on timing or on the absence of elections? |
