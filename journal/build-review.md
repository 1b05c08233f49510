# Following a want to its output

The orchestrator was read along the path of one want, from the client through the scheduler and a worker to headquarters,
by a model that had not written it. All faults below were found by reading; no fault run or simulation seed had shown them.
None gives two live runs or a second terminal event: the store's conditions exclude those, whatever the scheduler decides.

## Faults

| Fault | Cause | Fix |
| --- | --- | --- |
| A want that followed a taint was satisfied by the tainted instance | After one refused append the taint waited 250 ms, and wants were evaluated meanwhile | Wants and runs also wait for the retry |
| The same, for a consumer of another realm's tainted instance | Outbox and invalidations were imported by independent appends | A message waits for the invalidations that precede it in the origin's log |
| After `taint create --wait` for a site's partition, headquarters still served its report built from it | The wait ended at the owner's `TaintApplied`, up to one poll before the local cascade | It includes the local cascade |
| A remote want stayed open forever | Its answer was compared with the state, which is older than the round's reads of the mirror. A want that was created and answered in between lost its answer. | The want is read from the store |
| So did a want that a restored realm repeated | The owner ignored the duplicate, and the first answer had been skipped | The owner answers again, or fails a want whose ID it knows for another partition |
| A lost worker came back after its replacement had started, and both exited | It registered at `WorkerLost`, before it had read the later registration | It registers only at the end of its stream |
| A drain with an unknown outcome could undo a later resume | The append had no condition | It is conditional on the worker's stream |
| Open backfills and taints had no bound | Only wants were counted | Limits of 1,000 and 2,000 |
| Backfills that expanded in one round each used the whole allowance of wants | The state does not include the round's decisions | The count includes them, for schedules too |

## Choices

**How long a failing taint suspends builds.** Without a bound, one sealed partition stream would stop a realm's builds
forever, because a taint cannot be canceled. Waiting only after transient errors is too little: a step also conflicts
whenever a run that it cancels ends first. So builds wait without limit while the store fails, and for 30 s otherwise.
That bound gave wrong results, and was [removed](#a-taint-whose-step-keeps-failing).

**Imported taints wait; imported backfills fail.** A dropped taint leaves wrong data in use. Pausing the import is safe for
taints, because open ones end without a worker or a message. Backfills can wait for answers in the same outbox, so they
fail as [wants do](review.md#choices).

**A want for a relayed realm without a declaration stays pending.** Refusing it was [tried](audit.md), and refused valid
wants. Declaring in a realm without jobs would make realms that use no builds append events, and would not help before the
first contact. Failing the want when a declaration omits the requester would lose valid requests, since a relayed realm's
mirrors appear one by one. `want why` now names the cause instead.

## The scheduler's polls

Two earlier changes were reviewed: the first poll interval starts when the epoch has committed, and a poll is due an eighth
of the interval early. Neither can expire a lease early. The lease clock counts from an acknowledgement to the next send,
and is examined in every round, whether or not a poll is due. Each now has a test that fails without it.

A tick can still skip its poll: the first shared tick after a takeover, and one that follows a tick handled over 31 ms late.
That delays imports and schedules by at most one interval of 250 ms.

## Job files

62 variants of two files, with other encodings, line endings, indentation and spellings, gave the same jobs or a refusal,
apart from those that changed a value on purpose. Typed values showed what they did not: `max_attempts: 0` ran three
attempts, `catch_up: 0` fired 100 ticks and `retry_backoff: 0s` waited a second, because 0 selects the default in the API.
A file that says so is now refused. So are `max_attempts: 010`, which YAML reads as 8, and `env: {A: ~}`, which gave an empty value.

## Second reading

A second model checked the fixes above, and read schedules, retries, expiry, cancels, discovered inputs, outputs, logs,
lists, checkpoints, job imports and the supervisor. Each fault has a test that fails without its fix.

| Fault | Cause | Fix |
| --- | --- | --- |
| A want that followed a taint was still satisfied by the tainted instance | A live run succeeded between `TaintCreated` and the step that would cancel it, and the fold gave its outcome to every want | While a taint is open, a success decides no want; the scheduler decides them afterwards |
| A restored realm that reused the ID of a lost request for other partitions saw the earlier request's outcome | The owner's stream is named by the ID alone | The requester compares the partitions in the owner's first event with its own |
| After the owner's restore, `taint wait` returned before the local cascade | The import cursor of the lost history had a higher version | Commit times are compared too |
| A want for a partition that had been built long before expired as "not built" | Expiry was examined before the partition, and the want arrived after its ttl | A partition that was built in time satisfies it |
| `@daily` with `offset: -1h` in `America/Santiago` skipped 4 September and built 5 September a day early | The skipped midnight fires at 01:00, and the offset was applied to 01:00 | It is applied to the scheduled reading |

Putting the incarnation into imported IDs would let a reused ID succeed, but changes stream names. The comparison costs one
read of the mirror per imported answer, and per description of a remote taint or backfill. A taint has no failed state, so
its conflict is an error.

The first fixes showed no liveness fault. Two realms cannot wait for each other at the limit of open taints: the state holds
only taints that the realm applies itself, and their steps read only local streams. A message waits only for invalidations
with a lower position, so later ones cannot starve it. Neither reading's fixes add a read between a local want and the start of its process.

Left as it is: a follower of a canceled run's log can end before the worker has stored the remainder.

## A taint whose step keeps failing

The bound of 30 s assumed that only a sealed stream makes a step fail that long. That was wrong. The deadline started at the
first conflict and only a success cleared it, so ordinary operation could pass it. A later want was then satisfied by an
instance that the taint had not reached. Each cause was tried in virtual time.

| Cause | Ends by itself | With the bound | Now |
| --- | --- | --- | --- |
| Runs that the step cancels end faster than it commits: 200 runs 200 ms apart, commits of 300 ms | Yes, since no new run starts | Wrong result, without any injected error | The want gets the rebuild, after 41.8 s |
| One conflict, then overload | Yes | Wrong result | Builds wait |
| Internal errors of the store | With its repair | Wrong result | Builds wait |
| A sealed partition stream | No | Never applied | The partition counts as failed, and the cascade continues through it |
| A live run's partition or queue stream is sealed | No; for the queue, if the worker ends the run | Never applied | The step omits that run, which cannot publish, or its worker's notification |
| The stream of the want `@rebuild:RUN` exists | No | Never applied | The ID is generated, as for an input's want |
| A sealed invalidation stream | No | Wrong result | Builds wait until an admin abandons the taint |
| An oversized step: the longest reason, and rebuilds with 10 MB of discovered inputs | Does not occur: a step ends at a quarter of the append limit | Applied | Applied |
| A `PartitionBuilt` event with a run ID, job or discovered input that exceeds 1 MiB once escaped. A worker's credentials suffice; a later review found it | No | Never applied | The partition counts as failed, and the next want builds it |

That review also found that a worker's credentials could suspend builds permanently, with `build_format` in an event's metadata.
A build event with metadata now needs an admin.

An outage, overload or full disk alone never started the deadline. The bound is deleted. Later taints no longer overtake a
failing one either: they skip what it has tainted, so they could be acknowledged before its consumers were reached.

Options that were considered and not built:

- Resuming only unrelated builds needs a walk through each instance's lineage, of unbounded cost, for every want and input.
  After the fixes above it would help only during a transient failure, or after damage to streams that only nodes write.
- Refusing seals on build streams would not repair an existing log, and would put the orchestrator's names into the store.
- Omitting the event for a sealed invalidation stream would leave other realms with wrong data.
- Canceling each run in its own append would shorten the first row's wait. It needs commits slower than the interval
  between run ends for the whole time, and now costs only time.
