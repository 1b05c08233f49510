# The realm clock

## Problem

The median of the nodes' clocks tolerates one wrong clock, but the boards of a site share a time source. With all clocks
8 hours ahead for a few seconds, eight hourly partitions were built early and never again. Commit times stayed in the
future. Ticks, retries and TTLs counted from commit times, so they stopped for 8 hours, also after a restart. No test moved more than one clock.

## Holding a step

`consensus/realmclock` keeps the realm clock as an offset from the monotonic clock, and holds a step of over 10 s.

| Option | Outcome |
| --- | --- |
| Filter in the scheduler only | Rejected by reasoning: the error would still enter commit times, which cannot recover. |
| Let commit times decrease | Rejected by reasoning: `since` relies on their order, in stored blocks too. |
| Each node decides alone | Rejected by reasoning: a restarted node has only the wrong median. Followers adopt the leader's clock from probe answers instead. |
| Links report the system median | Rejected by reasoning: two realms with one wrong time source would confirm each other. A realm reports nothing while its own step is pending. |
| Hold commit times after every long outage | Rejected: power cuts are common, and each would give 5 minutes of events that are dated hours too early. Only schedules wait, unless the outage appears longer than 30 days. |

The cost of the last choice: clocks that boot hours ahead do enter commit times.

One wrong guess: a node passed on its links' samples only while it awaited a confirmation itself. The follower with the link
was then confirmed first, stopped sending them, and was overwritten by the leader's unconfirmed clock. The simulated
8-hour power cut found it. The node that needs samples now asks for them.

A second restart during the wait skipped it, because the log then ended at the unconfirmed time. A start now looks for the last gap of
over an hour among the times of the entries, which checkpoints carry on. A flag in each entry would be exact, but changes their format.
The cost is one needless wait, after a restart of a cut-off realm that was idle for an hour until less than 5 minutes before its last entry.

## Clocks that boot ahead

A realm followed clocks that booted up to 30 days ahead even while headquarters contradicted them. Its first commands also
committed before any link was up. Commit times then stood still for as long as the error, and
`TestLinkedRealmKeepsClocksThatBootAheadOutOfCommitTimes` failed with an entry two hours ahead.

| Option | Outcome |
| --- | --- |
| The leader appends nothing until the time is confirmed | Not possible: a node dials only after its barrier has committed. |
| Date the first commands from the log, until a link answers | Rejected by reasoning: after every real power cut, the readings that clients buffered would be dated before it, and `since` would omit them. |
| **The leader appends only barriers for a thirtieth of `clock_step_delay`, or until a linked realm answers** | Barriers do not reach the state machine, so their time is no commit time. A contradicted clock continues from the log. |

The cost is 10 s more outage for a cut-off realm that was down for over an hour. A realm without links does not wait.

**What cannot be fixed.** A cut-off realm that boots 8 hours ahead has the same disks, clocks and messages as one that was down for
8 hours, so both date their events alike. Any rule is wrong for one of them, and power cuts are the common case.
An error of under an hour is accepted by choice: checking it would delay every restart of a cut-off site.

## Repairing an accepted error

The scheduler compares the realm clock with its monotonic clock in every round, and appends `ClockStepped` before it
plans anything but leases. The fold moves deadlines by the step. Timers in the scheduler's memory would have been simpler, but
every failover would restart them for as long as commit times are ahead, which can be a year.

A step back does not say which time was wrong. Tainting every tick after the new time would turn a wrong step of a year into
the invalidation of a year of partitions. It would also miss ticks that fired early and are now in the past. So the fold keeps
the unreverted steps, and only a step back that reverts a step forward taints at once. A restart counts as a possible step
for 7 days, and explains only corrections of a minute or more, so that drift rebuilds nothing.

20 seeds of six random steps each found two faults in the first version, which 20 directed cases had passed:

- A step back that exceeded the recorded steps forward matched none of them, so early inputs stayed built (3 seeds). It now reverts them, and its remainder is recorded.
- Ticks that `catch_up` had skipped between two errors never fired (1 seed). Each step now keeps the last ticks before it.

After both changes 400 seeds pass.

A job that was deleted before the correction kept its early partitions, because the jobs came from the state. They now come from the list of schedule streams.

## Remaining caveats of clocks and builds

| Caveat | Why it remains |
| --- | --- |
| An error that ends during a longer power cut | No fix: disks and clocks equal those after a shorter cut without an error. |
| A cut-off realm that boots ahead | No fix; see above. |
| A boot less than an hour ahead | Commit times are off by that much. The restart counts as a step, so the correction taints what was built early. |
| Commit times stand still after a step back | No fix while `since` relies on their order. The status reports it, and builds do not use them. |
| A frozen machine resumes its job until the kill | No fix: the kernel may run the job before its supervisor. The result is refused. |
| A store outage or a broken worker costs an attempt | Not a wrong result. A worker cannot tell an outage from its own isolation, and a fault shows only once the job succeeds elsewhere. |
| A rebuild whose sources are deleted and unreachable | It ends with an error, and publishes nothing. |
| A cut-off owner satisfies its own tick from an early input | It cannot know of the error. The tick's partition is rebuilt when the taint arrives. The requester's ticks wait. |
| A timely tick of a third realm has consumed an early partition | Not a wrong result: its partition is tainted, but not rebuilt until it is requested. An invalidation does not say which local ticks to repeat. |

## Inputs that early ticks requested from another realm

They stayed built there, and satisfied the real tick. 8 of 10 seeds with random steps in two realms failed.

| Option | Outcome |
| --- | --- |
| A plain taint from the requester | Rejected by reasoning. With a rebuild, the input is built early again. Without one, a want that arrives late invalidates a correct partition. Neither reaches the input's own inputs. |
| A new kind of message | Rejected by reasoning: an owner of format version 1 would never answer, so the requester would wait forever. |
| The owner decides whether the tick is due | Rejected by reasoning: with a shared time source its clock is ahead too, and it would rebuild early. |
| **A taint that names the first early want** | The owner runs the same retraction as for its own ticks, from the position at which it imported that want. |

The owner skips a run that an older want has caused, passes the retraction on to further realms, and requests the tainted partitions of its own ticks again.
Until it has answered, the requester uses nothing that it built after that import. Blocking only the named partitions would miss their inputs.
An owner of version 1 applies a plain taint: it can invalidate a correct partition, and leaves indirect inputs built.

The tests found two more faults:

- The rebuild of a due partition also rebuilt a tainted consumer whose tick was not due, even within one realm. A retraction's cascade now skips such consumers.
- An owner that was ahead for the second time repeated a tick of its first error (1 of 400 seeds). It now skips ticks that a step back has reverted.

4 of those seeds showed the last caveat above, so the test requests such partitions before its check.
