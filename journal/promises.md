# Promises of realmlog

This list states the promises of the customer's brief and of the documents at commit eaad2ed, and was compiled by a model that did not write the code. The last three sections add those of the documents after that release; three independent model testers compiled them.
The brief's promises outrank any limit in the documents: a "Limit" records what a document says, and does not excuse a violation of the brief.

## The brief

1. **P1.** An append counts as saved only when it is acknowledged with a stream version. After that, it survives any minority of its realm's nodes crashing. (brief, Promises)
2. **P2.** Each stream's versions have no gaps, and every reader everywhere sees them in one order. (brief, Promises)
3. **P3.** An append with the wrong expected version is refused. (brief, Promises)
4. **P4.** A retry that reuses an event ID never creates a duplicate. (brief, Promises)
5. **P5.** A realm whose majority is reachable keeps accepting appends to streams that it owns. (brief, Promises)
6. **P6.** Appends to streams owned by an unreachable realm are refused, never acknowledged. (brief, Promises)
7. **P7.** Remote readers see a prefix of each stream, possibly stale. (brief, Promises)
8. **P8.** Each job run ends in exactly one success, failure or cancel event. (brief, Promises)
9. **P9.** No want ever has two live runs at once. (brief, Promises)
10. **P10.** Sites keep scheduling and recording builds while cut off, for as long as three days. (brief, first paragraph)
11. **P11.** Headquarters eventually replays every event from every site in order. (brief, first paragraph)
12. **P12.** The system serves 40 five-node sites with about 20 workers each, at 30,000 events per second, 2 million streams and 8,000 concurrent runs. It can run up to 1,000 nodes, many per host, with injected link cuts. (brief, first paragraph)
13. **P13.** Each stream is owned by exactly one realm, which orders its appends; conflicting writes are never merged. (brief, second paragraph)
14. **P14.** Realms ship committed events to each other asynchronously and resume from saved positions. (brief, second paragraph)
15. **P15.** Wants, job runs, heartbeats and taints are ordinary streams, and orchestration state is rebuilt by replaying them. (brief, second paragraph)
16. **P16.** When 40 realms reconnect together with about 5 million backlogged events each, catch-up starves neither live appends nor leader heartbeats. (brief, Failures that appear only at scale)
17. **P17.** 8,000 jobs that send a heartbeat every 5 s neither cap throughput through fsync cost nor make leaders miss election timeouts. (brief, Failures that appear only at scale)
18. **P18.** With over 100 million events in a realm, restarts and lagging followers use snapshots instead of a full replay. (brief, Failures that appear only at scale)
19. **P19.** The system itself is written in Go. (brief, last paragraph)

## Appends

20. **P20.** An acknowledged append is on the disks of a majority of its realm and stays at its versions and position, also after a power loss of the whole site. (README.md, Guarantees; docs/guarantees.md, Appends) Limit: the fault bound; another realm has it only once mirrored; not across a restore.
21. **P21.** A refused append wrote nothing and never will. Only after `outcome_unknown` or no answer can an append still commit. (docs/guarantees.md, Appends; docs/api.md, Errors) Limit: covers one attempt, or one Go client call with its retries.
22. **P22.** A retry with the same event IDs creates no duplicate, however late, and returns the original result with `duplicate` set. Metadata may differ in the retry. (docs/guarantees.md, Appends; docs/api.md, Append) Limit: IDs are unique per stream only.
23. **P23.** Reusing an ID with another type, data or seal, or an append of which only some IDs are stored, gets `event_id_conflict`. (docs/guarantees.md, Appends; docs/api.md, Errors)
24. **P24.** An event ID is required, has at most 128 bytes and, if it is a UUID, is compared without regard to case. (docs/api.md, Append; docs/api.md, Limits)
25. **P25.** Versions count from 0 and positions from 1, without gaps. A position is the same in every mirror. (docs/guarantees.md, Appends; docs/concepts.md, Events)
26. **P26.** Nothing follows a seal: a further append gets `stream_sealed`. Only a stream's last event in a request may set the seal. (docs/guarantees.md, Appends; api/realmlogv1/store.proto, NewEvent)
27. **P27.** The expected version is required and is a version, `no_stream`, `stream_exists` or `any`. A wrong one gets `wrong_expected_version` with `stream` and `current_version`, which is -1 for no stream. (docs/api.md, Append; docs/api.md, Errors) Limit: event IDs are checked first, so a retry succeeds with an outdated version.
28. **P28.** Appends and expected-version refusals are linearizable; exactly one of many writers with the same expected version succeeds. (docs/guarantees.md, Appends)
29. **P29.** An append without events only checks the version, also as one part of a multi-stream append; its result has position 0. (docs/api.md, Append; api/realmlogv1/store.proto, StreamAppend and AppendResult)
30. **P30.** An append over several streams is atomic, returns its results in request order, and no reader sees a part of it as the end of a log. `ends_append` marks its last event. (docs/guarantees.md, Appends; docs/api.md, Append; api/realmlogv1/store.proto, Event) Limit: streams of one realm; a page limit may split it.
31. **P31.** Names, data and metadata come back unchanged, byte for byte. (docs/guarantees.md, Appends; docs/api.md, Append) Limit: KurrentDB clients see a mapping.
32. **P32.** A stream name with its realm, and an event type, may have 255 bytes of UTF-8 without control characters. Names that start with `$` are read-only. (docs/api.md, Limits)
33. **P33.** An event may have 1 MiB of data and metadata, and an append 10,000 events, 10,000 streams and 8 MiB. A request over a limit is refused and changes nothing. (docs/api.md, Limits; docs/guarantees.md, Appends)
34. **P34.** Commit times never decrease within a realm, and one wrong clock does not move them. (docs/guarantees.md, Appends) Limit: needs three nodes; no order between realms.
35. **P35.** Events are immutable and never deleted. (README.md, Limits; docs/concepts.md, Events)

## Reads and subscriptions

36. **P36.** Reads of a realm's own streams are linearizable on every node. (docs/guarantees.md, Reads) Limit: they need a majority.
37. **P37.** A read with `consistency=stale` needs no majority and returns the node's committed prefix. (docs/guarantees.md, Reads; docs/guarantees.md, Availability) Limit: a node that has lost data refuses until it has caught up.
38. **P38.** Every reader in every realm sees a stream, and a realm's log, in one order. (docs/guarantees.md, Reads)
39. **P39.** A remote reader sees a prefix that never shrinks between the nodes of its realm. (docs/guarantees.md, Reads) Limit: arbitrarily old; a stale read may shrink.
40. **P40.** A read with `min_position` waits for and includes that position, such as that of a forwarded append. (docs/guarantees.md, Reads; docs/api.md, Read) Limit: without it, a mirror may lack an append that its own realm forwarded.
41. **P41.** A merged cursor names the same event on every node of a realm. (docs/guarantees.md, Reads) Limit: each realm has its own merged order.
42. **P42.** A replay or subscription resumes from any of its cursors, on any node, without a gap or repeat. (docs/guarantees.md, Reads)
43. **P43.** A replay has exactly the events that its prefix, types, `since` (inclusive) and `until` (exclusive) select, in either direction. (docs/guarantees.md, Reads; docs/api.md, Read) Limit: a page may be short or empty before `end`.
44. **P44.** A stream read starts at `from`, inclusive, and reports `last_version`, `sealed` and `founding_id`. A stream without events gets `not_found`. (docs/api.md, Read; docs/api.md, Errors)
45. **P45.** A backward read starts at the newest event unless `from` or `after` is given. From past the end it starts at the last version; a backward replay returns cursors below `after`. (docs/api.md, Read; api/realmlogv1/store.proto, ReadStreamRequest and ReadEventsRequest)
46. **P46.** A page has 1,000 events by default and at most 10,000, and is cut after 8 MiB. A page of a subscription or streamed replay has at most 8,192 and is cut after 2 MiB. (docs/api.md, Read; docs/api.md, Limits)
47. **P47.** A read with `wait` waits at the end for a new event, and returns `unavailable` after `timeout` (30 s by default). (docs/api.md, Read)
48. **P48.** A listing has every stream with its prefix, in byte order and as current as a read. (docs/guarantees.md, Reads) Limit: each page, and each grant's part, is a read of its own.
49. **P49.** Stream reads, listings and filters are complete while a mirror's index is behind its events. (docs/guarantees.md, Reads; docs/shipping.md, Catch-up) Limit: they first wait for the index.
50. **P50.** A subscription sends the history and then live events, and every append wakes its subscribers in every realm. The stream need not exist yet, and a subscription to a sealed stream ends after its last event. (docs/guarantees.md, Reads; docs/api.md, Subscribe)
51. **P51.** Stalled readers use bounded memory and block no other reader. (docs/guarantees.md, Reads; docs/api.md, Limits) Limit: with over 192 MiB unsent, the node closes the connection with the oldest unsent page, with its other calls.
52. **P52.** A read of one other realm has `mirror` with `realm`, `position`, `source_position` and `last_contact`. (docs/api.md, Read)
53. **P53.** A realm that is neither local, mirrored nor routable gets `unknown_realm`. (docs/api.md, Errors)

## Shipping, forwarding and forks

54. **P54.** Headquarters eventually replays every event of every site, and a mirror has no gaps. (docs/guarantees.md, Reads; README.md, Guarantees) Limit: the link must carry more than the site writes; a fork stops the mirror.
55. **P55.** Shipping resumes unaided after a cut, a silent failure or a NAT expiry, and one site's backlog delays no other. (docs/guarantees.md, Recovery; docs/shipping.md, Measurements)
56. **P56.** A realm and each of its uplinks mirror each other. A realm with `listen.link` accepts a new site without a restart or a configuration change. (docs/shipping.md, Shipping between realms; docs/operations.md, Add a site)
57. **P57.** One node with a route is enough for a link, which moves when either of its nodes fails, pauses or loses its majority. A silent link is closed after 6.5 s. (docs/shipping.md, Links)
58. **P58.** A site that loses its majority keeps shipping its committed events. (docs/shipping.md, Links)
59. **P59.** Mirrored events become readable only when a majority has synced them and a watermark is committed. A node fetches what it lacks from its peers, also with all links cut. (docs/shipping.md, Mirrors)
60. **P60.** A link's `confirmed_position` is committed and readable in the other realm, and `backlog` counts the events after it. (docs/guarantees.md, Reads; docs/shipping.md, Status) Limit: the figure may be old.
61. **P61.** Every node reports the whole realm's links and mirrors; `drain_seconds` is null unless the backlog is shrinking. After all nodes crash, the figures start from the last saved ones. (docs/shipping.md, Status)
62. **P62.** A realm mirrors a third realm through an uplink when `uplinks[].mirrors` and the relay's `relays` allow it, over the shortest working route. (docs/shipping.md, Mirrors; docs/configuration.md, Configuration)
63. **P63.** `upload_mbit_s` and `download_mbit_s` cap the log transfer of an uplink. (docs/configuration.md, Configuration)
64. **P64.** Any node forwards an append to its owner, over up to four links, and never queues it. (docs/shipping.md, Forwarded appends) Limit: `overloaded` at 1,024 forwarded appends or 128 MiB on a node.
65. **P65.** An append to an unreachable realm is refused promptly with `owner_unreachable`, and nothing is written. A cut-off site gives that code for any other realm name. (docs/guarantees.md, Availability; docs/shipping.md, Forwarded appends) Limit: `outcome_unknown` for about 7 s after a silent failure.
66. **P66.** A mirror never joins two histories, and neither does a replay or subscription of one mirrored realm or stream. (docs/guarantees.md, Recovery) Limit: a position that an application saves needs its generation.
67. **P67.** If an origin returns with another history, its mirror stops, stays readable and shows `fork` in the status, while the origin keeps working. (docs/backup.md, Forks)
68. **P68.** After `fork resolve`, the old history is readable forever as an archive realm, with its original stream names, and is replicated, verified and backed up. The new history is mirrored under the origin's name. (docs/backup.md, Forks)
69. **P69.** After `fork resolve`, every merged cursor stays valid, and events that both histories share appear once. (docs/backup.md, Forks) Limit: versions can repeat after the point of the fork.
70. **P70.** Resolving a fork raises the mirror's generation. A read that continues an earlier generation past the fork gets `failed_precondition` with the fork's position and the archive's name; a forward read before the fork continues. (docs/api.md, Generations)
71. **P71.** Go iterators, gRPC streams, commands, named consumers, subscription IDs and HTTP page cursors check the generation automatically. A start without a generation that follows a replaced event is refused. (docs/api.md, Generations)
72. **P72.** Emptying a forked site's nodes and restoring from the mirror drops the new history and clears the fork. (docs/backup.md, Forks)

## Availability and overload

73. **P73.** A realm with a connected majority accepts appends to its streams, with or without its uplink, also in a partial partition. (docs/guarantees.md, Availability) Limit: not during an election or overload; a damaged, stalled or full disk counts as a failed node.
74. **P74.** A killed leader is replaced at once; for a paused or cut-off leader an election starts after 0.8 s. (docs/recovery.md, Recovery) Limit: later on a host that is short of CPU.
75. **P75.** Commits continue when the leader's disk stalls, and leadership moves after 2 s of writes slower than 100 ms to a peer that is four times as fast. (docs/recovery.md, Recovery) Limit: not if the disk is saturated.
76. **P76.** Leadership moves if the leader's links drop only large messages (about 3 s), if it cannot apply an entry (12 s), or if only a follower reaches some voter (16 s). A stalled peer connection is replaced. (docs/recovery.md, Recovery)
77. **P77.** An overloaded node refuses appends with `overloaded`, stores only acknowledged ones, and bounds the memory of requests. (docs/guarantees.md, Availability; docs/api.md, Overload) Limit: the budgets are not a hard bound; `outcome_unknown` is possible behind a stalled disk.
78. **P78.** A node queues up to 16,384 appends or 48 MiB. Under a lasting overload it still admits 128 appends of any size, or 2,048 that total less than 4 MiB. (docs/api.md, Limits; docs/api.md, Overload)
79. **P79.** A client port serves 2,048 connections per core, at most 8,192 or a third of the open file limit; further ones wait, or are closed unread with a logged warning. A node serves 16,384 reads and subscribers at once. (docs/api.md, Limits)
80. **P80.** An HTTP body or large gRPC request that takes over 2 minutes, or stalls for 10 s, gets `unavailable`. Large requests beyond a node's budgets get `overloaded`. (docs/api.md, Limits)
81. **P81.** A group of appends costs one sync per node, and a worker sends the heartbeats of its runs together. (docs/guarantees.md, Availability)
82. **P82.** Catch-up needs no configuration, is paced to protect live appends, and gives origins equal shares. (docs/shipping.md, Catch-up)
83. **P83.** Status and metrics need no majority. While a node cannot serve, `detail` in its status says what it waits for. (docs/guarantees.md, Availability; docs/recovery.md, Recovery)
84. **P84.** A node with less than 256 MiB free refuses appends with `disk_full`, stops extending its mirrors and gives up leadership. The realm accepts appends while a majority has space, and reads continue. (docs/operations.md, Full disk) Limit: only stale reads are certain on a completely full disk.
85. **P85.** A full disk or an exceeded quota loses nothing and needs only free space, without a restart. (docs/guarantees.md, Recovery; docs/operations.md, Full disk) Limit: the reserve does not cover a user or group quota.
86. **P86.** A node derives its memory budgets from its cgroup's limit or `GOMEMLIMIT`, and returns its read caches after about two idle minutes. Event IDs are still checked, on disk, once the filters exceed their budget. (docs/capacity.md, Memory and CPU) Limit: not a hard bound.

## Recovery and membership

87. **P87.** A realm of 2f+1 voters loses nothing while at most f have lost data and not yet caught up; any number may crash, pause, lose power or be cut off. (docs/guarantees.md, Fault bound; docs/recovery.md, Fault bound) Limit: silently rolled-back and absent nodes together at most f; disks honor `fdatasync`; no malicious nodes.
88. **P88.** A node with an empty, old, corrupt or partly unreadable disk recovers unaided, and neither votes nor answers until it has caught up. (docs/guarantees.md, Recovery; docs/recovery.md, Recovery) Limit: peers must have the data; a disk that fails writes or cannot read a directory must be replaced.
89. **P89.** Power loss and a failed `fsync` lose nothing that was acknowledged. After a failed `fsync` the process ends without acknowledging, and recovers at its next start. (docs/guarantees.md, Recovery; docs/recovery.md, Recovery)
90. **P90.** After all nodes lose power, the realm resumes when all are back, or 5 s after a majority is. (docs/recovery.md, Recovery)
91. **P91.** If all data directories are moved or restored together, the realm resumes once all nodes are up and none has seen a later state of another. (docs/recovery.md, Recovery)
92. **P92.** If a majority is known damaged, no leader is elected. (docs/recovery.md, Fault bound)
93. **P93.** A node refuses to start on a directory that is in use or belongs to another node or realm name. A node with another realm ID and its peers ignore each other. (docs/guarantees.md, Recovery; docs/recovery.md, Recovery)
94. **P94.** While a node is down its peers' WALs stay bounded, and it then catches up from a snapshot while appends continue. A restart replays only the WAL. (docs/recovery.md, Recovery; docs/guarantees.md, Recovery; docs/architecture.md, What is stored)
95. **P95.** Checksums are checked on every read and in a background pass; a damaged block is fetched from a peer. Mirrored events that contradict their watermark are never read. (docs/backup.md, Verify) Limit: a read waits up to 5 s, then gets `unavailable`.
96. **P96.** Any index file and the scheduler's checkpoint can be lost or deleted, and is rebuilt from the log. (docs/formats.md, Indexes; docs/builds.md, Streams)
97. **P97.** A node whose log differs from an agreeing majority's exits; its next start moves its logs to `store/diverged-TIME` and rebuilds them. (docs/backup.md, Verify; docs/guarantees.md, Recovery) Limit: it answers until its background pass has compared its log.
98. **P98.** A node works without io_uring, with the same durability, and logs that once. (docs/guarantees.md, Recovery; docs/capacity.md, Memory and CPU)
99. **P99.** Members can be replaced under load, and a change that leaves no healthy majority is refused. (docs/guarantees.md, Recovery)
100. **P100.** A new member is a learner until it has caught up and holds every mirror. A voter is removed only if a majority of the rest holds every mirror. (docs/shipping.md, Mirrors; api/realmlogv1/store.proto, Admin)
101. **P101.** Once a membership change is acknowledged or listed, any majority of the new voters resumes after a power loss. (docs/guarantees.md, Recovery) Limit: `member list` shows one node's status, which can lag.
102. **P102.** An empty node with the old name and addresses copies its data from its peers, without `init`. (docs/operations.md, Replace a node)
103. **P103.** `init` and `restore` refuse while any node holds events. (docs/guarantees.md, Recovery) Limit: every member must answer.

## Backup, restore and upgrade

104. **P104.** A backup is taken while appends continue and has every event acknowledged before it started. (docs/backup.md, Back up) Limit: not with `--stale`.
105. **P105.** A full backup holds the own log, mirrors, fork archives and the merged order; `--realm` selects one log, and restores the realm that wrote it. (docs/backup.md, Back up) Limit: no configuration, membership, certificates, indexes or large outputs.
106. **P106.** A backup file gets its name only after it is checked and synced, and replaces a file only with `--overwrite`. `-` writes to standard output. (docs/backup.md, Back up)
107. **P107.** A failed backup is recognizable: HTTP aborts the connection, and a gRPC backup is complete only with status OK. (docs/backup.md, API; api/realmlogv1/maintenance.proto, Maintenance)
108. **P108.** A restore keeps event IDs, so a retry of a restored event is still a duplicate, and refuses a damaged or incomplete backup. (docs/guarantees.md, Recovery; docs/backup.md, Backup, restore and verification) Limit: events after the end of the source are lost, and their versions reused.
109. **P109.** A restore accepts new node names and addresses but needs the same realm name, asks for confirmation or `--yes`, and returns when every node has a copy. `--dry-run` only checks and shows the position. (docs/backup.md, Restore)
110. **P110.** Each restore appends a `RealmRestored` event to `REALM/$realm`, with its parent's position and chain hash and the commit time of the previous event. A restore from a mirror adds two. (docs/backup.md, Restore; docs/backup.md, Restore from a mirror)
111. **P111.** A site that is restored from its mirror ships again without a fork, also if its old disks return. Cursors at headquarters stay valid. (docs/guarantees.md, Recovery; docs/backup.md, Restore from a mirror) Limit: unshipped events are lost; a third realm that had more reports a fork.
112. **P112.** A fence is refused while the site's link is connected; after it, headquarters refuses the old incarnation's further events. A site that was fenced by mistake keeps its events. (docs/backup.md, Restore from a mirror)
113. **P113.** A restore from a mirror resumes after a broken connection, and when it is run again against the same node. (docs/backup.md, Restore from a mirror) Limit: 15 minutes without progress.
114. **P114.** Restoring a full backup also restores mirrors, merged cursors and named consumers' cursors, and the mirrors catch up. A realm that mirrored later events reports a fork. (docs/backup.md, Restore from a file)
115. **P115.** A stale backup salvages a surviving node's committed events without a majority, also if its `raft` directory is lost. If it reaches the mirror's position, shipping resumes without a fork. (docs/backup.md, Salvage a surviving node) Limit: it can omit the last appends.
116. **P116.** An open Go iterator, consumer, `read` or `replay` ends with `failed_precondition` when its realm is restored or founded again. A worker kills its jobs, exits, and works again after a restart. (docs/guarantees.md, Recovery; docs/backup.md, Readers and workers)
117. **P117.** After a restore, another `init` or a resolved fork, a saved cursor, `Last-Event-ID` or KurrentDB position continues without a gap or repeat, or gets `failed_precondition`. After a restore the error names the cursor to go back to. (docs/guarantees.md, Recovery; docs/api.md, After a restore) Limit: the cases under "Replaced histories".
118. **P118.** `restore` and `init` change each page's `founding_id`, and a request with another one gets `failed_precondition`. So does a linearizable forward read after the end of the own log or merged order, unless it passes `founding_id=current`. (docs/api.md, After a restore)
119. **P119.** Cursors stay below 2^53 for 255 successive restores, and KurrentDB positions for 127. (docs/guarantees.md, Replaced histories) Limit: a restore from a mirror counts twice.
120. **P120.** `verify` checks every block and chain hash on each node, repairs from peers, and exits non-zero if a problem remains or a node does not answer. `verify --backup` detects a damaged or truncated file without a realm. (docs/backup.md, Verify) Limit: it only reports divergence; peers silent for 10 s are omitted.
121. **P121.** Verify, backup, restore, fence and fork resolution are available through HTTP, gRPC and the Go client. (docs/backup.md, API)
122. **P122.** A release opens the data and restores the backups of all earlier ones. It refuses data of a later release and leaves it unchanged. (docs/guarantees.md, Recovery; docs/formats.md, Disk and peer formats)
123. **P123.** A realm can be upgraded one node at a time under load, and a leader transfers its leadership before it stops. (docs/operations.md, Rolling upgrade; docs/guarantees.md, Fault suite) Limit: the changelog's steps and order.
124. **P124.** Every change that breaks a documented use is listed with its upgrade step. Earlier server-sent event IDs and KurrentDB positions are still accepted, and deleting the `index` directories permits a downgrade. (CHANGELOG.md, Changelog, Readers after a restore and Smaller event ID index with bounded memory)
125. **P125.** The documented commands, with the files in deploy/, deploy headquarters and a site with TLS, replace a node and upgrade a realm. `make dist` writes archives for amd64 and arm64. (docs/operations.md, Operations; docs/operations.md, Prepare the machines)

## Go client and named consumers

126. **P126.** One gRPC or HTTP address is enough to discover a realm; several survive a node that is down at the start. `DisableDiscovery` uses only those given. (docs/api.md, Go client)
127. **P127.** A `Client` is safe for concurrent use, connects at its first call, and `Close` ends the calls in progress. Its errors contain an `*api.Error`, whose code `api.CodeOf` returns. (client/client.go, package comment and Client)
128. **P128.** The client continues appends and subscriptions on another node: at once after a closed connection, from a silent node as soon as another leads, and to a follower after 3 s. (docs/guarantees.md, Availability; docs/api.md, Go client) Limit: an append ends after `RetryTimeout`.
129. **P129.** The client retries `unavailable`, `overloaded` and unknown outcomes for `RetryTimeout` (10 s), `disk_full` for 1 s and `owner_unreachable` never. A negative `RetryTimeout` disables retries. (docs/api.md, Go client; client/client.go, Config) Limit: a retry can return `Duplicate` for an append made once.
130. **P130.** Any error of `Append` other than `outcome_unknown` means that no attempt wrote anything or ever will. After an unknown outcome the call returns success, `outcome_unknown` or a permanent conflict. (client/append.go, Client.Append; docs/api.md, Go client)
131. **P131.** `Append` does not keep its arguments after it returns, and outlasts its context by at most 20 ms, or 2 µs per waiting call. (client/append.go, Client.Append; docs/api.md, Go client) Limit: concurrent calls have no order.
132. **P132.** Beyond 32,768 unsent appends or 64 MiB, or fewer under overload, a call is `overloaded`, and `IsQueueFull` distinguishes that from a node's refusal. (docs/api.md, Go client; client/append_stream.go, IsQueueFull)
133. **P133.** A read that a ready node refuses as `unavailable` is retried on another node of the same realm. (docs/guarantees.md, Availability) Limit: `RetryTimeout` can end first.
134. **P134.** `api.ReplayEvents`, `api.ReplayPages` and `api.ReadStreamEvents` stop at the head. `api.SubscribeEvents` and `api.SubscribeStream` resume on any node and wait out outages. (docs/api.md, Go client)
135. **P135.** A token or password requires TLS, and an `https` endpoint enables TLS with the system's roots. (client/client.go, Config)
136. **P136.** A named consumer misses no event, and continues after a kill and an immediate restart. (docs/guarantees.md, Reads) Limit: a crash repeats the events since the last save; late saves of two killed processes can stop the next.
137. **P137.** A consumer's cursor is saved in `REALM/consumer/NAME` at most once a second and by `Close`; `Acknowledge` covers all earlier events and does not block. Cursor events are not delivered, so an idle consumer writes nothing. (docs/api.md, Named consumers; client/consumer.go, Consumer)
138. **P138.** Of two processes that keep saving under one name, one stops with an error. `ReadPages` ends if the cursor can no longer be saved. (docs/guarantees.md, Reads; client/consumer.go, ReadPages) Limit: both receive events until a save is refused; two runs that each save once both succeed.
139. **P139.** A consumer with a cursor ignores `After` and a new `Since`, and requires the same realm, stream prefix and types, and that its last event is still at its cursor. `Until` needs a realm. (client/consumer.go, OpenConsumer; docs/api.md, Named consumers)
140. **P140.** A consumer with a relative `--since` skips no event between its runs. (docs/guarantees.md, Reads) Limit: an earlier `--since` takes effect only until it has a cursor.

## HTTP and gRPC

141. **P141.** Every node serves HTTP and gRPC, and any node answers any request. (docs/api.md, APIs)
142. **P142.** A request body needs `Content-Type: application/json`, and an unknown or repeated field or query parameter is refused. (docs/api.md, HTTP)
143. **P143.** A name in a path is taken literally after percent-decoding, including `//` and `..`. (docs/api.md, HTTP)
144. **P144.** Stored JSON is returned as `data` with its original bytes, and binary data as `data_base64` only. Empty data, JSON with surrounding whitespace, and line breaks in a one-line format have both. (docs/api.md, Read)
145. **P145.** An error has `code` and `message`, with the HTTP and gRPC status of the table of errors. The message of `invalid_argument` names the value. (docs/api.md, Errors)
146. **P146.** A server-sent event's `id` is `NUMBER-CHECKSUM`. `Last-Event-ID` resumes on any node, overrides `after` and `from`, and may be a plain cursor or version; a reconnect at the end of a sealed stream gets 204. (docs/api.md, Subscribe)
147. **P147.** An HTTP subscription gets a comment every 15 s, and an `error` event and a close if the node cannot serve reads for 5 s. A client that reads nothing for 5 minutes while data waits is disconnected. (docs/api.md, Subscribe)
148. **P148.** An HTTP body may have 24 MiB, and headers or gRPC metadata 64 KiB. A gRPC request may have 16 MiB and 50,000 nested messages with appends or jobs, and otherwise 1 MiB. (docs/api.md, Limits)
149. **P149.** A failed gRPC call has an `Error` in its status details; a write that fails without one has an unknown outcome. (docs/api.md, gRPC)
150. **P150.** gRPC refuses an unspecified expectation, a nonzero `expected_version` with another expectation, and a backward stream read without `from_version`. (api/realmlogv1/store.proto, Expectation, StreamAppend and ReadStreamRequest)
151. **P151.** `AppendStream` sends its response headers at once and gives each outcome the index of its request. If the stream ends with an `Error`, the requests without an outcome were refused. (docs/api.md, gRPC; api/realmlogv1/store.proto, Store) Limit: any order; the node stops reading at 32,768 unsent results.
152. **P152.** `SubscribeEvents` and `SubscribeStream` send consecutive pages up to the head or, with `wait`, indefinitely or up to the seal. (docs/api.md, gRPC; api/realmlogv1/store.proto, Store)
153. **P153.** The build endpoints offer the same fields in HTTP and gRPC, with `wait`, filters, paging by `after` and `next`, and `REALM/ID` for another realm's item. (docs/api.md, Builds; api/realmlogv1/build.proto, Builds)
154. **P154.** An overlong list in a build item is cut and flagged as truncated, and a message over 2,000 bytes ends with `[truncated]`. Builds and taints still cover every entry. (docs/api.md, Limits)

## KurrentDB protocol

155. **P155.** Every node's gRPC port serves appends, linearizable reads and subscriptions to the official Go client v1.4.2, without not-leader errors. The client's own tests give the listed results. (docs/kurrentdb.md, KurrentDB clients; docs/kurrentdb.md, Results of the Go client's own tests)
156. **P156.** Stream `NAME` is `REALM/NAME` of the connected realm. `@REALM/NAME` reads the mirror and forwards appends, and a revision is a version. (docs/kurrentdb.md, Mapping)
157. **P157.** `$all` is the merged order without the events that the user cannot read. Types of events in `$realm` streams get the prefix `$`. (docs/kurrentdb.md, Mapping)
158. **P158.** A position is valid on every node of one realm and refused in another history; a plain cursor is accepted too. (docs/kurrentdb.md, Mapping) Limit: a forwarded append usually returns no position.
159. **P159.** A UUID event ID is kept, and any other ID is read as its version 5 UUID in the nil namespace. The content type is `application/json` or `application/octet-stream`. (docs/kurrentdb.md, Mapping)
160. **P160.** Filters take prefixes or RE2 expressions, and a checkpoint follows a page. (docs/kurrentdb.md, Mapping) Limit: it can cover more events than the requested interval.
161. **P161.** An identical retry returns the original result with any expected revision, and any other reuse of an event ID gets `AlreadyExists`. (docs/kurrentdb.md, Mapping)
162. **P162.** A wrong expected revision gets the usual error; without a read grant the current revision is reported as 2^63 - 1. Users and grants apply as in the other APIs. (docs/kurrentdb.md, Mapping; docs/kurrentdb.md, KurrentDB clients) Limit: discovery needs no credentials.
163. **P163.** A sealed stream, unknown realm, unreachable owner, foreign position or subscription from a revision that a local stream lacks gets `FailedPrecondition` with the error code. A request over a limit gets `InvalidArgument`, and overload or a full disk `ResourceExhausted`. (docs/kurrentdb.md, Mapping)
164. **P164.** Deletion, writing stream metadata, link events, projections, persistent subscriptions, and batch and multi-stream appends get `Unimplemented`. (docs/kurrentdb.md, Mapping)

## Command line and import

165. **P165.** Errors go to standard error with exit status 1. `--json` prints one object, or one per line for events and streams. (docs/cli.md, Command line)
166. **P166.** `--endpoint` takes gRPC or HTTP addresses or URLs, and `--no-discovery` uses only those. In a local fleet a command connects to the realm that it names, or to `--via`, and otherwise to `hq`. (docs/cli.md, Choosing a realm)
167. **P167.** `read` and `replay` print all selected events unless `--limit` is given, and `--follow` continues through failovers. A printed cursor continues with `--after`, and a read of a mirror ends with its position and last contact on standard error. (docs/cli.md, Events)
168. **P168.** `replay --consumer` resumes after the last event that the name printed, and `| head` does not consume the events that it cuts off. (docs/cli.md, Events) Limit: a crash repeats up to a second; a reader may discard events over 250 ms after reading them.
169. **P169.** An import keeps the order of each stream, and repeating it completes it without duplicates. (docs/guarantees.md, Appends; docs/cli.md, Importing JSON Lines) Limit: not atomic; an edited file without IDs is a new import.
170. **P170.** A malformed line in a file appends nothing; in a pipe, the lines before it are appended. A line without `id` gets a derived ID in a file and is refused in a pipe. (docs/cli.md, Importing JSON Lines)
171. **P171.** A file without IDs that starts with all lines of an earlier import is refused, unless `--overlap skip` appends only the new lines or `--overlap append` all of them. (docs/cli.md, Importing JSON Lines)
172. **P172.** An import accepts `--raw`, a default `--type` and the output of `read --json`. Text must be UTF-8; a byte order mark, CRLF and blank lines make no difference. (docs/cli.md, Importing JSON Lines)
173. **P173.** `status` prints nodes, links and mirrors; a cut-off mirror's backlog is `unknown` or a lower bound. `member remove` asks or needs `--yes`, and has `--dry-run`. (docs/cli.md, Realms)
174. **P174.** `--id` makes a `create` safe to repeat. `wait` and `create --wait` exit with 0 only on success, and `--timeout` cancels nothing. (docs/cli.md, Builds)
175. **P175.** `list` prints 100 rows, or all with `--limit 0`, and `--realm '*'` covers all mirrored realms. (docs/cli.md, Builds)
176. **P176.** These are errors: client flags on `serve`, `dev`, `cert` and `user`; `--timeout` without `--wait`; an empty `--id`; `append` without data from `/dev/null`; an empty `replay` whose prefix starts with an unknown realm. (CHANGELOG.md, Command line and YAML files, and Safer defaults)
177. **P177.** A YAML file is refused for an unknown key, a number with a leading zero, a null list item, or a null value in `env` or `peer_routes`. Paths in a configuration are relative to its directory. (docs/configuration.md, Configuration; CHANGELOG.md, Command line and YAML files)
178. **P178.** The binary needs no other file, `--help` lists every flag, and `completion` supports bash, zsh, fish and powershell. The README's demo, the tutorial and the smallest configuration work as printed. (docs/cli.md, Command line; README.md; docs/tutorial.md; docs/configuration.md, Configuration)
179. **P179.** No process outlives `realmlog dev`, even after SIGKILL, and its temporary directory is deleted on exit. It refuses a directory that it did not create, and a fleet beyond the open file limit. (docs/dev.md, Local fleet; docs/dev.md, Flags; CHANGELOG.md, Safer defaults)
180. **P180.** An existing `--data-dir` resumes with the same addresses and sizes, can gain sites, and is not founded again. Fleets with different `--control` and `--data-dir` run side by side. (docs/dev.md, Directory; docs/dev.md, Flags)
181. **P181.** The control API cuts, blackholes, shapes and expires links, blocks peers, delays syncs, shifts clocks, and kills, stops, starts and pauses processes as documented. `cut` and `heal` keep a link's rate and delay. (docs/dev.md, Control API; docs/dev.md, Links)
182. **P182.** `realmlog bench` verifies every answer; after a wrong one or a crash it prints no result and exits non-zero. It ignores `REALMLOG_ENDPOINT`, and `bench restart` refuses `--endpoint`. (docs/benchmarks.md, Benchmarks, Method and restart)

## Builds and workers

183. **P183.** Each run ends in exactly one success, failure or cancel event, with the documented reason. (docs/guarantees.md, Builds; docs/builds.md, The job process) Limit: a dead worker's run ends after its lease, which elapses only while the realm is writable.
184. **P184.** No want and no partition has two live runs, and wants for one partition share a run. Only a partition's own realm builds it. (docs/guarantees.md, Builds; docs/builds.md, Builds) Limit: a frozen process can outlive its lease; only its result is refused.
185. **P185.** A cut-off site keeps building, and later answers the requests of headquarters. (docs/guarantees.md, Builds) Limit: the realms must mirror each other.
186. **P186.** A build query on any node shows every earlier write of its realm. (docs/guarantees.md, Builds) Limit: another realm's builds are as current as its mirror; a list is not a snapshot.
187. **P187.** A want, taint or backfill request is idempotent by its ID. (docs/guarantees.md, Builds) Limit: after a restore, a lost request's ID stays in use in other realms.
188. **P188.** `job apply` is atomic and deletes nothing. An unknown key, overlapping patterns, a bad schedule, or 0 for `max_attempts`, `retry_backoff` or `catch_up` is refused with its line. (docs/builds.md, Job files) Limit: 250 jobs of 30 KiB; in JSON and gRPC, 0 selects the default.
189. **P189.** A job's command runs as its argument vector, without substitution, and a run records the definition that it used. (docs/builds.md, Job files)
190. **P190.** A path has at most 160 bytes of letters, digits, `/` and `._-:=+`, and no segment or variable is empty, `.`, `..` or starts with `-`. So a name cannot leave a directory or become a command. (docs/builds.md, Names and ranges)
191. **P191.** Ranges expand to lists, padded numbers, months, days, hours and minutes. (docs/builds.md, Names and ranges) Limit: 2,000 inputs, 10,000 partitions in a taint, 10 million in a backfill.
192. **P192.** Runs keep to `max_attempts` (3), `timeout`, `max_concurrency`, labels and drains. A retry waits for `retry_backoff`, doubled up to 15 minutes, and goes to another worker if one is free. (docs/guarantees.md, Builds; docs/builds.md, Job files)
193. **P193.** Higher priority runs first, and inputs inherit the sum of the job's and the want's priority. (docs/builds.md, Job files)
194. **P194.** `exit_status`, `timeout`, `lease_expired`, `launch_failed` and `invalid_result` use an attempt; `missing_inputs`, `not_started`, `tainted`, `worker_stopped` and `no_wants` do not. `run cancel` cancels the run's wants. (docs/builds.md, The job process)
195. **P195.** A job gets the documented `REALMLOG_*` variables, each input's output and a manifest, and a working directory that is deleted afterwards. Of the worker's environment it inherits only the listed variables and `--pass-env`. (docs/builds.md, The job process) Limit: not a sandbox.
196. **P196.** A result with `missing` ends the run without using an attempt and reruns it once those partitions are built. A rebuild after a taint already knows them. (docs/builds.md, The job process)
197. **P197.** An output is as durable as an event and reaches every mirror. (docs/guarantees.md, Builds) Limit: above 16 MiB, or if the job stores it itself, only its URI and SHA-256.
198. **P198.** A run's log is readable in any realm that mirrors it: the first 192 KiB within a second, and the last 64 KiB at the end. (docs/builds.md, The job process) Limit: after a cancel or lost lease, a follower can end before the remainder.
199. **P199.** When the first process exits, and on a cancel, timeout, lost lease or worker death, every process of the job gets SIGKILL, including those that called `setsid`. (docs/builds.md, The job process) Limit: not other users' processes, nor those outside the group if worker and supervisor are killed together outside systemd.
200. **P200.** A want for a partition that no job matches is refused locally, and failed by another realm with the same message. (docs/builds.md, Wants)
201. **P201.** A missing input becomes a want of its own, whose failure fails the wants that need it. A dependency cycle, also across realms, fails with the cycle named; a site sees partitions that are not exported to it as digests. (docs/builds.md, Wants)
202. **P202.** A want expires after its `ttl`, but is satisfied if its partition was built in time, however late it is delivered. (docs/builds.md, Wants)
203. **P203.** A run is canceled when its last want ends, and a new want for a failed partition starts at attempt 1. (docs/builds.md, Wants)
204. **P204.** `want why` lists the blockers down through the inputs, including a pending taint or delivery. `partition show` prints inputs and consumers, and `want list --source` selects by source. (docs/builds.md, Wants; docs/builds.md, Taints)
205. **P205.** Each tick of a schedule fires once, as the want `@tick:JOB:TIME:INDEX`. A time that daylight saving skips fires later by the jump, and a repeated time fires the first time. (docs/builds.md, Schedules) Limit: after an outage only the latest `catch_up` ticks fire; an hourly schedule fires 23 or 25 times.
206. **P206.** A backfill builds each partition once, also across a power loss, rebuilds no built partition and keeps `--max-active` wants open. Its runs come last and leave a tenth of the slots and of `max_concurrency` free, unless there is only one. (docs/guarantees.md, Builds; docs/builds.md, Backfills)
207. **P207.** A taint reaches everything built from its partitions, and each is rebuilt once, after its inputs, unless `--no-rebuild` is given. `--dry-run` only previews. (docs/builds.md, Taints; docs/tutorial.md, Correct a sensor) Limit: rebuilt again if a second realm's taint arrives later.
208. **P208.** A run with a tainted input does not publish; live runs that build a named partition or read a tainted instance are canceled and repeated. (docs/guarantees.md, Builds; docs/builds.md, Taints) Limit: a run can succeed before the taint's step, and is then tainted in turn.
209. **P209.** Taints apply in order, and a local `taint create` returns after the last step. Until then the realm starts no run and satisfies no later want. (docs/builds.md, Taints) Limit: no timeout.
210. **P210.** Another realm taints its consumers when it mirrors the taint, including what it published meanwhile. `taint wait` returns once the owner and the connected realm have both done so. (docs/builds.md, Taints)
211. **P211.** A partition with a sealed stream is `failed` permanently, and a taint continues with its consumers. An admin can abandon a taint that cannot be applied, which then shows as `applied`. (docs/builds.md, Streams) Limit: instances that it has not reached stay in use.
212. **P212.** A site runs another realm's jobs only if all its nodes trust that realm and `realms` matches. A local job replaces an imported one of the same name. (docs/builds.md, Several realms)
213. **P213.** A request or cancel for another realm is stored locally as pending delivery, and the owner decides one outcome for both sides. The owner applies a requester's taints before its later wants. (docs/builds.md, Several realms)
214. **P214.** A request is refused if a relayed owner's declaration of mirrors omits the requester. (docs/builds.md, Several realms) Limit: before a declaration is mirrored it is accepted and stays pending, also after a cancel.
215. **P215.** After a restore, repeating a lost request is safe. Reusing its ID for other partitions fails a want or backfill, and gives `event_id_conflict` for a taint. (docs/builds.md, Several realms)
216. **P216.** Beyond 200,000 open wants, 1,000 backfills or 2,000 taints, a client's new request gets `overloaded`, and another realm's want or backfill fails. Another realm's taint is never dropped. (docs/builds.md, Limits on open requests)
217. **P217.** A worker kills a job whose lease it has not renewed for nine tenths of `lease_timeout`, and the scheduler ends the run after `lease_timeout` of silence. A finished result is kept and reported after an outage. (docs/builds.md, Workers)
218. **P218.** A failover costs no run its lease. (docs/guarantees.md, Builds) Limit: a store outage of over about 22 s costs an attempt.
219. **P219.** An idle worker appends nothing. It is `lost` when it does not start a run within 10 s or loses a lease, and registers again when it is back. (docs/builds.md, Workers)
220. **P220.** On SIGTERM a worker kills its jobs and returns their runs without using attempts; a drained worker lets them finish. A second process with the same name replaces the first, which exits. (docs/builds.md, Workers; deploy/systemd/realmlog-worker.service)
221. **P221.** Build state is rebuilt from the events under `REALM/build/` alone, and a malformed event is logged and skipped. (docs/guarantees.md, Builds; docs/builds.md, Streams) Limit: an event of a later release suspends builds on that node.

## Security

222. **P222.** Without TLS, a node listens and dials uplinks on loopback only. (docs/guarantees.md, Security) Limit: `--insecure` lifts this; every local process is an admin.
223. **P223.** With TLS, a node encrypts every port and authenticates every node and client, also while cut off. Only `/healthz` and `/readyz` need no credentials; status, metrics and console pages need any user. (docs/security.md, Security; docs/security.md, Users) Limit: KurrentDB discovery needs none.
224. **P224.** Nodes and the control API refuse pages of other origins and foreign `Host` names. The control API listens on loopback only. (docs/security.md, Clients; docs/dev.md, Control API)
225. **P225.** Only their owner can read data directories, backups, keys, tokens and users files. A users file has only hashes of tokens and passwords. (docs/security.md, Limits; docs/security.md, Users) Limit: not encrypted; large outputs are group-readable.
226. **P226.** A user reads, lists and appends only within its grants. Unreadable streams are omitted, a selection with no readable part is refused, and a condition in an append needs `read`. (docs/guarantees.md, Security; docs/security.md, Users) Limit: cursors and status reveal counts and positions.
227. **P227.** Without `read`, a conflict has no `current_version` or other detail. (docs/security.md, Users) Limit: its code shows whether a version or ID matches.
228. **P228.** A grant's prefix is compared as text, and one such as `site-01` is refused. `admin` includes every role, and `worker` includes `read`. (docs/security.md, Users)
229. **P229.** Every build operation needs the grant in the table of operations. `init`, membership changes, `verify`, `backup`, `restore` and fork resolution need `admin` without a prefix. (docs/security.md, Users)
230. **P230.** A client certificate authenticates its user in its realm only. A node's certificate proves its realm and name and is an admin's credential there; without `users_file`, only those authenticate. (docs/security.md, Certificates; docs/security.md, Between realms; docs/configuration.md, Configuration)
231. **P231.** A node reloads certificates, revocations and users within 2 s, and ends the links, subscriptions and append streams that they no longer permit. An invalid file is logged and keeps its previous content, while the others apply. (docs/security.md, Certificates) Limit: each node needs a copy.
232. **P232.** `cert revoke` covers a realm, node, user or serial. A revocation is permanent on a node: an older list does not undo it, also after a restart. (docs/security.md, Certificates) Limit: commands, workers and empty nodes accept an older list.
233. **P233.** Commands and workers never send credentials without TLS or to a revoked node. (docs/security.md, Clients; docs/guarantees.md, Security) Limit: other clients do not check the list.
234. **P234.** The certificates of a removed user do not authenticate a later user of that name; `user add --replace` keeps them valid. (docs/security.md, Users) Limit: needs `realmlog user`; compares clocks.
235. **P235.** A realm cannot impersonate another, or ship, mirror or append where `uplinks[].mirrors`, `relays` and `remote_appends` do not allow it. A client's grants are checked before its append is forwarded. (docs/security.md, Between realms) Limit: every site mirrors the whole log of headquarters.
236. **P236.** No realm appends to another's `build/` or `consumer/` streams, with or without TLS. With the example configuration, a site appends to headquarters only under `hq/inbox/SITE/`. (docs/security.md, Between realms; deploy/examples/hq.yaml)
237. **P237.** Only admins and trusted realms define jobs. A worker cannot schedule a run, define a job or append a build event with metadata. (docs/guarantees.md, Security) Limit: it can report a false result for any run of its realm.
238. **P238.** A job never inherits the worker's credentials, and cannot read a `REALMLOG_TOKEN` from the worker's memory or environment. With `--job-cert` it gets its own. (docs/security.md, Jobs) Limit: it can read the files of the worker's user; its `env` and log are readable events.
239. **P239.** A refused handshake between nodes is logged as a warning, at most once per 10 s after the first five. (docs/security.md, Certificates)

## Monitoring and console

240. **P240.** `/healthz` is 200 while the process serves. `/readyz` is 200 when the node is ready, also with a cut uplink, and otherwise 503 with the reason. (docs/monitoring.md, Monitoring)
241. **P241.** `/metrics` has the listed node, append, disk, damage and certificate metrics with their stated meanings. `realmlog_appends_total` counts each client's append by outcome. (docs/monitoring.md, Metrics)
242. **P242.** Each node reports its whole realm's link and mirror metrics, including `realmlog_mirror_forked`. (docs/monitoring.md, Links and mirrors) Limit: only a site knows its backlog while cut off.
243. **P243.** Build metrics count the realm's active wants, runs, backfills, retrying partitions and workers. (docs/monitoring.md, Builds) Limit: absent while the node recovers or rebuilds its build state.
244. **P244.** The example alert rules work with the documented scrape configuration and fire on the conditions that their summaries state. (deploy/prometheus/alerts.yaml; docs/monitoring.md, Prometheus)
245. **P245.** A node's logs are JSON lines on standard error, selected by `--log-level`. (docs/configuration.md, Configuration)
246. **P246.** The console is read-only, loads nothing from elsewhere, refreshes every view and has shareable URLs. Its Realms and Streams views need no majority. (docs/console.md, Console) Limit: a browser from 2025 or later.
247. **P247.** The console shows names and payloads as text, numbers as written, and the exact bytes under Raw JSON. Streams and builds follow the user's read grants. (docs/guarantees.md, Security; docs/console.md, Console; docs/console.md, Reading the figures)
248. **P248.** The console sorts problems first, shows a disconnected realm's inbound backlog as `unknown`, and shows a want's blockers, a run's log and a partition's lineage. (docs/console.md, Console; docs/console.md, Reading the figures) Limit: a grid has the last 36 requested partitions.

## Where the documents promise less than the brief

- **P1, rolled-back disk.** With five nodes, two absent and a third silently rolled back can lose acknowledged appends, although only one node lost data. A peer is absent after 5 s. (docs/recovery.md, Fault bound)
- **P1, P2, P4, restore.** A restore loses acknowledged events after the end of its source and reuses their versions and positions. A salvage can omit the last appends, and a retry of a lost event is stored as new. (docs/backup.md, Backup, restore and verification)
- **P1, evidence.** Disks must honor `fdatasync`. Power loss is tested on simulated disks and in one run on virtual machines. (docs/guarantees.md, Fault bound; docs/guarantees.md, Recovery)
- **P2, P7, forks.** After a resolved fork, versions can repeat in the merged order, and the mirror's earlier content is no longer a prefix of the stream. (docs/backup.md, Forks)
- **P2, P3, replaced histories.** After a restore or `init`, a saved version, KurrentDB revision, some cursors and an expected version can silently refer to another history. The identity checks are probabilistic, up to 2^-13. (docs/guarantees.md, Replaced histories)
- **P2, divergence.** A node whose log differs from the majority's answers until its background pass compares it; passes are up to 24 hours apart, and `verify` only reports it. (docs/guarantees.md, Recovery; docs/backup.md, Verify)
- **P3.** Event IDs are checked first, so a retry with an outdated expected version succeeds. (docs/guarantees.md, Appends)
- **P4.** IDs are unique per stream only. An import without IDs stores lines again if the file was edited, or with `--overlap append`. (docs/guarantees.md, Appends; docs/cli.md, Importing JSON Lines)
- **P5, failed nodes.** Appends wait or fail during elections, for up to about 12 s if the leader cannot apply an entry. A reachable node with a damaged, stalled or full disk counts as failed, and a restarted majority waits 5 s. (docs/guarantees.md, Availability; docs/recovery.md, Recovery)
- **P5, overload.** A node refuses from 128 appends in progress and closes connections beyond its limit. Hundreds or thousands of clients with large appends can cause an election or exhaust a 2 GiB node. (docs/api.md, Overload; docs/capacity.md, Memory and CPU)
- **P5, P12, growth.** Events are never deleted, so the example disks fill in 90 to 99 days at the peak rate. With 2 GiB and 6.4 billion own events, a node takes 600 to 900 appends per second, against a peak of 750. (docs/capacity.md, Disk; docs/capacity.md, Memory and CPU)
- **P5, evidence.** The availability check allows 60 s without an acknowledgement, and one realm went 26 s without one in the run with 1,000 nodes. (docs/guarantees.md, Fault suite; docs/performance.md, 1,000 nodes on one host)
- **P6.** For about 7 s after a silent link failure, or if an answer is lost, the result is `outcome_unknown` instead of a refusal, and the append may commit. (docs/guarantees.md, Availability; docs/shipping.md, Forwarded appends)
- **P7.** A stale read's prefix may shrink between nodes, and a mirror may lack an append that its own realm forwarded. (docs/guarantees.md, Reads)
- **P8.** A dead worker's run ends only after a lease that elapses while the realm is writable. (docs/guarantees.md, Builds)
- **P9.** The promise describes the log only. A frozen process, a process of another user, or one that left its process group can keep running beside its replacement. (docs/guarantees.md, Builds; docs/builds.md, The job process)
- **P10, suspended builds.** A taint that cannot be applied suspends a realm's builds without a timeout, and an event of a later release suspends them on that node. Abandoning a taint leaves invalid instances in use. (docs/guarantees.md, Builds; docs/builds.md, Streams)
- **P10, refused or skipped work.** Requests are refused at the limits on open requests, only the latest `catch_up` ticks fire after an outage, and a store outage of over about 22 s costs an attempt. (docs/builds.md, Limits on open requests; docs/builds.md, Schedules; docs/builds.md, Workers)
- **P11, P14.** The link must carry more than the site writes, and a fork stops the mirror until an operator resolves it. A restore from the mirror loses unshipped events, and a fence refuses those of a site that was only cut off. (docs/guarantees.md, Reads; docs/backup.md, Restore from a mirror)
- **P11, content.** Outputs above 16 MiB and the middle of a log above 256 KiB never become events. A named consumer in a pipe can miss events that the reader discards late. (docs/builds.md, The job process; docs/guarantees.md, Reads)
- **P15.** A malformed build event is skipped, a sealed partition stream fails that partition permanently, and a worker can report a false result for any run. (docs/builds.md, Streams; docs/security.md, Limits)
- **P16.** Live latency during catch-up is a benchmark, not a test, and no measurement met the project's own target. The runs on separate machines precede the current pacer, indexes and commit path. (README.md, Performance; docs/performance.md, Catch-up)
- **P17, P18, P12.** 8,000 runs and 100 million events are benchmarks, not tests. 1,000 nodes reached 30,000 events per second only with batches of over 100 events and without workers. (docs/guarantees.md, Availability; docs/guarantees.md, Recovery; docs/performance.md, 1,000 nodes on one host)

## Where the documents contradict each other

- **Unauthenticated access.** docs/security.md (Security, Users) authenticates every client and exempts only `/healthz` and `/readyz`. docs/kurrentdb.md (KurrentDB clients) serves member addresses and the leader without credentials.
- **`Unavailable`.** docs/api.md (Errors) maps the refusal `unavailable` to gRPC `Unavailable`, and only `outcome_unknown` or no answer can still commit. docs/kurrentdb.md (Mapping) says that an append may have committed after `Unavailable`, without distinguishing a node's answer from a transport error.
- **Unreachable realm.** README.md (Guarantees) says that such an append is refused. docs/guarantees.md (Availability) allows `outcome_unknown`, after which it can commit.
- **Loss of a minority.** README.md (Guarantees) promises survival without a condition, and that a node with an old disk recovers unattended. docs/recovery.md (Fault bound) can lose acknowledged appends with one rolled-back disk while two nodes are absent.
- **Unattended recovery.** docs/recovery.md (Recovery) says that nodes recover without an operator, but its table requires emptying a directory with another realm ID, and docs/guarantees.md (Recovery) requires replacing some disks.
- **Answers of a damaged node.** docs/recovery.md (Recovery) says that it does not answer until it has caught up. docs/backup.md (Salvage a surviving node) takes a stale backup from a node whose `raft` directory is lost.
- **Repeats after a consumer's crash.** docs/cli.md (Events) bounds them at one second. docs/api.md (Named consumers) saves at most once a second and repeats everything since the last save, which has no such bound.
- **Two consumers with one name.** docs/api.md (Named consumers) and client/consumer.go (Consumer) say that one process stops. docs/guarantees.md (Reads) says that two runs that each save once both succeed; the first two state this exception only as the overwriting of a predecessor's save.
- **A consumer's `--since`.** docs/cli.md (Events) and CHANGELOG.md (Safer defaults) keep the first one. docs/api.md (Named consumers) replaces it with an earlier one until there is a cursor.
- **Deleting files.** docs/operations.md (Full disk) says never to delete single files in the data directory. docs/formats.md (Indexes) says that any index file can be deleted, and docs/builds.md (Streams) says so of the checkpoint.
- **Rules that need TLS.** docs/guarantees.md (Security) lists the protection of `build/` and `consumer/` streams among the promises that need TLS. docs/security.md (Between realms) gives it with or without TLS.
- **Backward reads with a generation.** api/realmlogv1/store.proto (ReadStreamRequest) literally fails any backward read that has a `generation`. docs/api.md (Read, Generations) fails only a read that continues an earlier generation.

## Since the release: The core

guarantees.md
- After deletion, a retry gets `event_id_expired`; versions, seals, ID uniqueness outlive deletion.
- An error of all clocks moves no commit time and fires no tick while brief or contradicted by linked realms.
- A Go client reads its own (forwarded) appends without `min_position`.
- A replay fetched as blocks has exactly the selected events, in either direction.
- Groups: at least once, in stream order; no token passes an unacknowledged event; a shard has one owner.
- Overload: heartbeats and scheduler are admitted first; memory budget kept; Go retries do not prolong it.
- With two absent nodes, damaged, deleted or old files on a third lose nothing. A node acknowledges nothing once its files are deleted or replaced.
- A majority resumes after torn writes, `chown` or `chmod` on all nodes.
- A node keeps committed appends that the realm lost, with an alarm.
- Placed mirrors: readable events survive the loss of any two nodes with uplinks cut; a slow node delays them only briefly; a read needs one node of each segment.
- A diverged node compares before it serves and every second, and is rebuilt.
- A release works with nodes, workers and realms of the previous one.
- A restore uses the longest unfiltered linked copy and names silent realms. Status names the realms that reject its history.
- No mirror, replay or subscription (also merged) joins two histories. A token, or number with history, continues exactly or gets `failed_precondition`.
- An append whose `expected_history` names a lost version is refused, also forwarded.
- After a restore every consumer or group waits for a confirmation.
- A duplicate realm gets no forwarded append and does not stop the mirror.
- Deletion only with a budget and after verified archiving; archived reads give the same results or fail, never skip; uploads leave no gap or stray object; archive restores have every archived event.
- Exports: a site gets no unexported event, also through a relay; an exported stream arrives from version 0; changing exports is no fork.
- Only admins and a worker's user can replace it or write for its runs.
- Builds: processes are killed before a successor starts; quarantine; workers can share a host name; late data rebuilds; exact job code; corrected clock errors; DST ranges; requester honors own taint; unrelated builds do not wait; lost instances are rebuilt; another realm's taint is never dropped.
histories.md
- `failed_precondition` carries the lost range and archive. A number from an earlier history stays valid if its event was kept. `history=current` skips the check.
- Go iterators, gRPC streams, consumers, SSE pass histories themselves; a Go client adds the last seen history to bare From/ExpectedVersion.
- A token resumes after a restore of HQ (unless a lost event was received) and in another realm with whole mirrors of the same origins.
- An old cursor is refused once it has passed a lost event. A named consumer stops after a restore until `--history ID`.
placement.md
- Storage nodes hold mirrors, carry links, answer every request, never vote. With 4+ members each segment of a large mirror is on three nodes.
- A read is `unavailable` only while none of the three is reachable. An added node takes over segments; those of a node away for 30 s are copied again.
- `member remove` first moves the segments. Status shows under-replicated segments. A backup from any node has every segment; a restore puts them on every voter.
recovery.md
- Unattended recovery except five listed cases. `discarded list/read/append/delete`; `append` creates no duplicate; committed sets raise an alarm.
- Fault bound: only a traceless rollback counts together with absent nodes.
time.md
- Realm clock follows the median; steps over 10 s continue on monotonic time; accepted by linked majority or after `clock_step_delay`, never before 2025.
- A corrected error taints early partitions and refires ticks; TTLs, timeouts, leases keep durations. DST ranges, `%z`, `@Zone`; 23/25 hourly ticks.
limits.md
- Headers 64 KiB; body 24 MiB; gRPC 16 MiB/50,000 messages or 1 MiB; 4,900 connections at 2 GiB; Go client 32,768 unsent or 64 MiB.
- Open wants 200,000, backfills 1,000, taints 2,000 per realm; 25,000 live pages/s; truncated lists set a `*_truncated` field.

## Since the release: Clients, connectors and builds

- Events, pages and append results have `history`; an append takes `expected_history`; a read takes `history` or `current`. (api.md)
- Every replay page has a `token` that resumes without gap or repeat. (api.md)
- `origin` and `type` repeat; `origin` and the realm in `stream_prefix` take `path.Match` patterns. (api.md)
- Pages honor `Accept-Encoding` zstd and gzip. (api.md)
- A transient refusal of a subscription is an `error` event with status 200; its `id` is NUMBER-HISTORY. (api.md)
- `event_id_expired` (409) and `events_deleted` (410) report retention. (api.md)
- `POST /v1/jobs` takes a ZIP; `/v1/jobs/NAME/rebuild`; `/v1/outputs?last_good`; `retire`; `restore?from_archive`. (api.md)
- Streamed gRPC reads stop at the head without `wait`, and resume by token or history. (api.md)
- A long replay is fetched as stored blocks from several nodes with the same result; `ReuseBuffers` overwrites a page only after the loop body. (go-client.md)
- A non-stale read waits for this client's forwarded appends, or gets `unavailable`. (go-client.md)
- A named consumer keeps its `Since`; stops when another saved; stops for confirmation after a restore. (go-client.md)
- Group: each event reaches one member at least once; a stream's events arrive in order; members join and leave at any time. (groups.md)
- Group: the first member fixes the settings; another filter is refused; up to 128 shards and 256 members. (groups.md)
- Group: progress is saved once a second and by `Close`; `page.Tokens()` with `LoadTokens` gives exactly once. (groups.md)
- Group over HTTP: poll on any node; events without a receipt are returned again; 404 means join again. (groups.md)
- Group: lag is reported; `reset --to start|end|saved` also moves running members. (groups.md)
- Group: after a restore or lost processed event, members get `failed_precondition` with the range. (groups.md)
- Group: a dead member's shards move after about one lease timeout, no sooner than a quarter after its last page; a live one keeps them. (groups.md)
- Group: receives what its first member may read, and refuses one who may read less. (groups.md)
- Arrow, Parquet: all fields of a stored event, exact bytes; a failed export leaves output that readers refuse. (analytics.md)
- Arrow over HTTP: whole replay, `limit` bounds the total, a failure aborts the connection, the last `cursor` continues. (analytics.md)
- KurrentDB: `BatchAppend`; .NET regular expressions; build events, `$` streams and metadata are system events. (kurrentdb.md)
- KurrentDB: `$maxCount`, `$maxAge`, `$tb` hide events from stream reads and subscription starts only; `$$NAME` is `NAME$$metadata`. (kurrentdb.md)
- KurrentDB: `$ce-` and `$et-` never lag, omit system events; a link's revision is a checkpoint on every node. (kurrentdb.md)
- Import: `csv` and `cloudevents`, `--stream-field`, `--id-field`, `--number-column`; with IDs an edited file imports again, and a changed row gets `event_id_conflict`. (cli.md)
- Builds: ranges with time zones; `@every`, six-field cron; a retry goes to another worker; worker faults use no attempt. (builds.md)
- Builds: a chain up to 100,000; backfills and rebuilds come last and leave a tenth of the slots; only wants that a taint reaches wait. (builds.md)
- Builds: a realm does not use what its own or a mirrored taint will reach; an unanswerable remote want fails after 5 to 10 minutes. (builds.md)
- Late data: a source event after a run's start makes the partition stale; it is rebuilt with its consumers after `rebuild_delay` (at most 10 times that), also while cut off. (pipelines.md)
- Late data: `time_field` (RFC 3339 or Unix), else commit time; a want reflects every earlier source event, up to 1,000 ancestors. (pipelines.md)
- Job code: shipped once, verified, a fresh copy per run; dot files left out; links stay within the directory; `code_hash` selects earlier code. (pipelines.md)
- Versions: other versions are stale but in use until `job rebuild`, which reaches every realm, also one that was cut off. (pipelines.md)
- `optional_inputs`: built when all exist or after `optional_after`; rebuilt as the others arrive; `{day-1}` arithmetic. (pipelines.md)
- `--last-good` output with `Realmlog-Outdated`; wants without `ttl` that a failed input failed are repeated once it is built, in every realm. (pipelines.md)
- Workers: quarantine after three failures that succeed elsewhere, attempts regained; cloned names get a suffix; idle silent workers are `lost`. (workers.md)
- After a cancel or taint, the next run waits for the kill's confirmation or the lease. (workers.md)

## Since the release: The operator's tools

- HQ uploads its log, mirrors and merged order; a failed request, crash or new leader leaves no gap; fleets and histories sharing a prefix keep each other's objects. (archive.md, guarantees.md)
- While the store is unreachable nothing is deleted and appends continue; reads that need it are `unavailable`. (archive.md)
- The archive can be moved (stop HQ, copy, change `url`); `packed` can be set. `verify --archive` reads everything without a node. (archive.md)
- `restore --from-archive` has every archived event, for HQ or a site; sites resend later events; a restore of HQ from an older file uses the archive; `--history` chooses. (archive.md)
- A retired site stays readable, nothing waits or alerts for it; `--undo` reverses. (archive.md)
- Events are deleted only with a budget and once HQ has archived and verified them; a cut-off site exceeds its budget; status names the blocker. (retention.md)
- Versions, seals, IDs, build state and recently read outputs outlive deletion; appends, builds and taints work as before, also cut off; `inputs_deleted` runs repeat. (retention.md)
- A retry never duplicates; it gets `event_id_expired` (UUIDv7 within the deleted range, fingerprint match, sealed stream); an import skips and counts such lines. (retention.md)
- A read never skips a deleted event: same results from archive or uplink; a cut-off site answers `events_deleted`; a replay needs no deleted event if `since` is later or its prefix (<= 2,048 streams) has none after the cursor. (retention.md)
- A site gets only its builds' needs and exported prefixes, no other stream names, also via a relay; others are `permission_denied`, replays skip them. (exports.md)
- An added prefix arrives from version 0 (`unavailable` until whole), at new cursors; a removed prefix gets no later events; a change is no fork; the leader's file applies. (exports.md)
- A site gets its jobs, code, and wanted or declared partitions; its requests for others fail. (exports.md)
- No restore from a filtered copy; HQ restores from a standby's mirror, or a file plus the standby's later events. (exports.md)
- A restored site fetches its copy again; replays past the backup get `failed_precondition`; later ones resume by cursor or token. A format-1 site keeps the whole log, with an alarm. (exports.md)
- With retention, a full backup of HQ has the deleted events. (backup.md)
- A restore adds the longest continuing mirror, reports `copies`, waits 15 s; `--ignore-copies '*'` restores only the file. (backup.md)
- After `fork resolve` the merged order omits abandoned events, readers past them are refused, builds from lost instances are rebuilt; a duplicate realm is ignored. (backup.md)
- Nodes scan and compare hashes unattended; a diverged node rebuilds. (backup.md)
- Nodes, workers and realms of two consecutive releases work together; format 2 commits by itself once all members run it; status names the rest; the old release then refuses the data. (operations.md, CHANGELOG.md)
- Every break of a documented use is in the changelog with its step; old saved cursors, SSE IDs and consumers work as bare numbers; build streams are replayed once. (CHANGELOG.md)
- With a budget disks stay at a fixed size; a quota counts as a full disk; reverse proxy works without sticky routing. (operations.md)
- Certificates, users and revocations reload within 2 s; an older CRL undoes nothing; certificates from before `user add`/`remove` are refused; workers write only for their user's runs; `retire` needs admin. (security.md)
- HQ shows each site's health within about 5 s, also without its majority, with the listed problems; `/readyz` is 200 with a cut uplink. (monitoring.md)
- The last CSV row or raw number of a file that may grow is withheld; imports without a condition wait for each other on one host. (cli.md)
- A named consumer refuses a network socket, and a user who has lost a selected grant; a reset that passes the losses of several realms must name them. (cli.md, go-client.md, groups.md)
- A site deletes its filtered copy only as far as it is archived; `new-archive` works after deletions; a partial salvage names what it lacks. (retention.md, archive.md, backup.md)
- Service resumes within 10 s while one or two nodes of five stay faulty; a full node reads and archives mirrors through its peers. (test/README.md, operations.md)
- A consumer or group passes no event of a grant that its user has lost, however briefly; a join checks the history that it is given. (guarantees.md, groups.md)
- A site uses no instance of headquarters that its taint reaches through unexported lineage; a consumer that has failed on a replaced input is rebuilt. (builds.md, pipelines.md)
- A salvage without the merged order adds its mirrored events to the archive's restore point; a new leader replaces a damaged manifest. (archive.md)
- A site whose only route is a half-connected node gets a link; its health shows `transfer_failing` if it cannot ship. (monitoring.md, operations.md)
