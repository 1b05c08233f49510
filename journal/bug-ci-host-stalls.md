# Five tests of the fault suite failed in CI, and had passed on the same commit

The report kept one message: in `restart_loop/link_node_and_follower/site-01`, remote builds had no success for 5.3 s. Node logs filled the rest.
They showed that `TestPromisesHoldForPlacedMirrors` still injected a fault 129 s after its start, in a plan of 20 s, and that the workers of two sites
had registered again in the same seconds. The nodes that exited with status 1 belong to `TestNothingIsAcknowledgedOnceTheDataDirectoriesAreGone`, which expects that.

## Reproduction

All runs used 0dd5528 with the race detector, on a virtual machine at a load average of 50 to 170. Disk stalls came from `fsfreeze` on a private ext4 image.

| Disturbance | Result |
| --- | --- |
| The four plans on 3 cores; with the 1,200 clients on 5 | All passed. |
| Ten plans on 8 cores | The four passed. The 1,200 clients did not connect within 2 minutes. |
| Disk stalls of up to 15 s, about 6 s apart | 8 of 8 passed. |
| All processes frozen for up to 11 s | `refusal_cause` in the plan with exports: the links had timed out. |
| Only the test process stopped for up to 22 s | `refusal_cause` in the plan with consumer groups: it has the proxies between peers, so there was no leader. |
| Successive disk stalls of up to 6 s, for 100 s | `availability` in the plan with placed mirrors, which ended after 133 s. |
| One disk stall of 70 s | The plan with revoked runs waited 60 s for an acknowledgement. |
| Successive disk stalls of up to 1.2 s, for 12 s | The message of CI, and the same for the other remote build. No other probe failed: a remote build has the most syncs in sequence. |

No run violated a safety check. That stalls caused the four failures without a message is an inference from these runs and the logs.

## Cause

The checks of time took the host for healthy unless it had more runnable threads than cores. That count shows neither a stalled disk nor steal time,
and nobody samples it while the test process is stalled.

**Wrong guess:** a lack of CPU time, or a stall of the shared test process as in [fault-suite](fault-suite.md). With ten plans that process stalled for at most 0.9 s.

| Option | Result |
| --- | --- |
| Longer limits | Not built: it weakens the checks on every host. |
| Data directories on tmpfs | Not built: it removes real syncs from the suite, and does nothing about steal time. |
| Measure the withheld time, and do not count it | Chosen. `test/hoststall` sleeps 100 ms and syncs a byte; what exceeds 150 ms is a stall. |
| One process per plan | Also done. The 1,200 clients then passed on 2 cores of their own, in 66 s. |

With both changes, the three disturbances with successive or long disk stalls passed, once each. The probes' longest interruption was 2.2 s beside 9.6 s of stalls, instead of 9.1 s.
The seven lasting cases passed with all processes frozen for up to 8 s at a time.

**Cost.** A node that saturated the disk by itself would be excused too; the report has `host_stall_milliseconds`. A stall of 2 minutes still exceeds the harness's timeout.

The other process tests have no such monitor. `test/e2e` of 0dd5528 passed whole, once, while all its processes were frozen for up to 3 s about every 20 s.

### Steal time without a stall

On a host with 60% steal time, four of the seven lasting cases still failed: builds paused for 4.4 to 8 s, while the monitor counted only 6 to 11 s of stalls in about 40 s.
Such a host delays each wake-up by less than the 50 ms that a sample allows, and a build has dozens of them in sequence. So the lasting cases also discount
the stolen share of all CPU time, from `/proc/stat`, in each sample with over 10% steal. Below that, nothing changes. Above it the check is weaker, because steal does not
lengthen a timer. A first version divided by the demanded time only; the independent check showed that it discounted 63% at 35% steal, and more for nodes that hang. The random plans do not, because they would run up to four times as long.

## A read of deleted events failed while the uplink moved

With freezes of up to 5 s about every 10 s, the whole suite then had one failure: a site's final replay got `events_deleted`, "no working uplink".
[intermittent-process-tests](intermittent-process-tests.md) had left that message unexplained.

**Cause.** An overloaded node of headquarters retires its link, and the site opens the next one some 30 ms later. A read in between found no link on any node,
and got the permanent error of a cut-off site. A read that was already on the link got `unavailable`.

**Fix.** For 3 s after its uplink has ended, a node answers `unavailable`, which clients retry. The first `events_deleted` after a cut comes that much later.
`TestDeletedReadFailsPermanentlyOnlyAfterTheUplinkHadTimeToReopen` failed before. A link that took longer to return still ended a replay, until a [later fix](bug-slow-uplink-gives-events-deleted.md).

## The time of CI

It took 36 to 40 minutes on 32 cores. The host was shared during this work, so the effect of each change on the whole run was not measured.

| Change | Evidence |
| --- | --- |
| Linters, simulations and compilation run with `SCHED_IDLE` beside the package and process tests | The simulations need 545 CPU seconds. They passed in 3 minutes at a load average of 80. |
| Seven table tests run beside the others of their package | Six of them held `internal/orchestrator` for 178 s in sequence, and one `internal/log/archive` for 99 s, on the loaded host. |
| So do the orchestrator's tests, which run in virtual time | They are about half of the CPU time of the package tests. Beside them, at a load average of 125 and a lower priority, four tests of `internal/store` exceeded the 8 s of `init`. |
| The known issues do not run a second time | The other steps include all of them. |
| Browser, analytics and nested modules run with the process tests | They share the fleet slots. |
| A known issue of 45 s runs with the parallel plans | It only logs its delay. |
| `-trimpath` | A fresh clone can use the build cache of another. |

Not changed: the tests of `test/e2e` hold a fleet slot for 15 s on average and 107 s at most, so their time follows the count of slots, and their order matters little.
More slots would shorten it on an idle host and starve the fleets on a slow one. The fault suite keeps the toolchain that builds the release.
