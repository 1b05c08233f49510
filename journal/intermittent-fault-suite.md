# Intermittent failures of the fault suite, and an independent check

All runs shared 32 cores with other work, mostly at a load average of 100 to 240.

## Sites that did not delete

The two plans with retention continue until every realm has deleted, by up to 2 minutes. At a load average of 220, a site in
`TestPromisesHoldWhileEveryRealmDeletes` first deleted after 203 s, and repairs of its grown log took up to 55 s, against a timeout of 2 minutes.
That may explain the plan's one earlier failure, whose output was not kept. The search found three faults of the product.

| Fault | Fix | Test that failed before |
| --- | --- | --- |
| Retention paused for 100 times the duration of its last pass, so a stall of 3 s stopped it for 5 minutes. Found by reading | The pause follows the shortest of eight passes | `TestOneStalledMeasurementDoesNotSuspendRetention` |
| A permit took up to 5 s and was lost with its link, and the own log was asked for last | 0.5 s, and the log with the most expired events first | `TestLogWithTheMostExpiredEvents...`; none for the duration |
| Sites that dial each other forwarded a permit until it waited for its own link, without a timeout | Permits wait for no other call | `TestRequestForAPermitEndsBetweenCutOffSitesThatDialEachOther` |

Both plans reached a timeout of 280 s before the first two fixes, once each, and then passed in 158 to 221 s. The loads differed, so that is no measure of the gain.
**The main cause remains:** their link is up for under 3 s at a time, and on a starved host few events cross it.

## A command during a planned switch

`TestPromisesHoldAcrossPromotions` failed once with `error_codes`: the load's `realmlog append` had no `--via`, and its node became the standby.
That is the documented `invalid_argument`. The command now names its realm, as the Go clients of the load do.

## Remote builds in a restart loop

The link moves within 0.5 s of the first kill and stays there, so no recovery is slow. A remote build is a sequence of about ten commits and two transfers.
These are median times in ms of headquarters' wants for the site, one run each. "Slowed" stops each node and worker for 65% of the time, in slices of about 80 ms.

| Run | Total | To the import | To the assignment | To the start | To the success | Answer |
| --- | --- | --- | --- | --- | --- | --- |
| Restart loop | 448 | 186 | 2 | 5 | 16 | 222 |
| Slowed, no fault | 2,242 | 707 | 150 | 137 | 210 | 657 |
| Slowed, restart loop | 2,667 | 804 | 223 | 277 | 243 | 555 |
| Slowed, both nodes down | over 4,000 | 1,174 | 1,407 | 365 | 359 | 703 |

On a working host, nearly all of it is the batching of the link (120 and 250 ms) and two polls of the schedulers (250 ms). On a slow one, each commit needs all three
remaining nodes. The probes send 8 wants per second to a worker with 10 slots, so they queue once a run holds its slot for 1.25 s. In the last row all slots were
busy for 8 s, and only the remote build missed the probe's timeout, for 19 s. Waking the schedulers instead of polling would save about 0.25 s; it was not built. The test is unchanged.

## New seeds

`TestSoak` ran without the race detector with `-duration 60s -sites 2 -nodes 3`. `NODE` stands for `kill,pause,disk,partition,outage`. No check found a violation.

| Further flags | Seeds | Faults |
| --- | --- | --- |
| `-hq-storage-nodes 2 -extended-rate 20 -priority -retention -group-members 3 -rate 30 -batch-events 200 -faults NODE,worker,link` | 31369840 | 112 |
| `-kafka -priority -place-mirrors -retention -pack-archive -group-members 3 -rate 30 -batch-events 200 -faults NODE,worker,link` | 1651273216; 4278504293, which found the circling permit; 3442501295, with `-random-topology=false` | 135; 143; 110 |
| `-hq-nodes 3 -rate 30 -build-rate 2 -faults promotion,NODE` | 4050780710; 3207790964 | 63; 56, with 3 promotions each |
| The same with `restore` for `promotion` | 806798463; 933167357 | 64; 65, with 3 and 5 restores |
| `-commit-interval 5ms -extended-rate 20 -priority -group-members 3 -rate 60 -faults NODE,clock,worker,revoke,link,member` | 350305351; 4033824794 | 150; 124 |
| `-upgrade-from .tools/release/realmlog-format2 -place-mirrors -retention -group-members 3 -rate 30 -batch-events 200 -faults kill,pause,partition,outage,worker,link` | 3868797749; 1430741635 | 89; 152 |

`TestSoak` has no MQTT load. `go test ./test/mqtt -run DevicesLoseNothing -kills 18` passed once.

Four runs of the first row with the class `clock` gave no verdict. In the one that logged it, the check of the ticks could not read a site's deleted events, because
the load's readers held the link's four requests. Removing the delays of the links first did not help.

| Promises of README.md and docs/guarantees.md | Checks of the records |
| --- | --- |
| Durability, refusals, retries, numbering, expected versions, atomicity, commit times | `durability`, `refusal`, `no_phantom`, `no_duplicate`, `gapless`, `seal`, `linearizability`, `atomicity`, `commit_time` |
| One order, mirrors, delivery, priority, Kafka, replays, listings, archived reads | `one_order`, `remote_prefix`, `monotonic_reads`, `merged_order`, `delivery`, `subscription`, `listing` |
| Groups, grants, exports | `group_delivery`, `group_order`, `group_owner`, `authorization`, `exports` |
| Majority, unreachable owners, damaged disks, placed mirrors, membership, upgrades | `availability`, `ownership`, `prompt_refusal`, `refusal_cause`, and all of the above |
| Restores, promotions, resumption, named consumers, lost versions and instances | `one_history`, `resumption`, `durability`, `current_inputs` |
| One outcome, one process, queries, schedules | `one_run_outcome`, `one_live_run`, `one_job_process`, `build_state`, the ticks |

These records do not check power loss, full disks, overload, imports, gaps, `recover`, `adopt`, restores from the archive, revocation, enrollment, audit, secrets, late data,
TTLs, job code, large outputs or daylight saving. [Other tests](../test/README.md#what-checks-each-guarantee) name those. No record combines a promotion with TLS, retention,
priority or Kafka, Kafka with TLS, or MQTT with anything but kills.
