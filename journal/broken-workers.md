# Broken, cloned and foreign workers

## A broken worker

It fails at once, so it always has a free slot. A retry avoided it only if another worker was free, which under a backlog is never.
In virtual time, with two broken and two healthy workers, 36 or 37 of 40 wants failed for each of five failure reasons. Now none does.

The alternatives were rejected by counter-example, without being built.

| Option | Counter-example |
| --- | --- |
| Classify by reason or exit status | A missing Python module exits with 1, like bad data. |
| Quarantine after N failures in a row | A job with a bug quarantines every worker. |
| Verify each last attempt on a second worker | A job with `max_attempts: 1` would run twice whenever it fails. |
| Never count a lost lease | A job that crashes its machine would visit every machine. |
| Give a quarantined worker nothing until an operator acts | One wrong quarantine and one lost worker stop a site that is cut off. |
| Send retries to untried workers, and attribute a failure when another worker builds the partition | Chosen. It costs latency: a retry can wait while the worker on which it failed is idle. |

The quarantine is folded from run events, so it needs no format version and survives failovers. `QuarantineChanged` only
copies the reason for other realms.

A job that always fails its first attempt would quarantine the worker that is first by name, because on an idle pool that worker
gets every first attempt. So a tie goes to a worker whose last run of the job did not fail.

### One attempt

With `max_attempts: 1` there is no retry to compare with. The first rule quarantined a worker after three failures in a row and then a success
of any partition elsewhere. It lost up to 4 of 40 wants. It also quarantined a healthy worker that had reported the last three failures of a job
that failed everywhere, once the job was repaired. The order of concurrent results decides that, so it appeared as a rare test failure.
`TestWorkerThatRanTheLastFailuresOfARepairedJobIsNotQuarantined` fixes that order.

Now the same pattern only refunds the attempts, and the wants stay open while it can still arise. The retry then supplies the comparison
on one partition, so there is one rule for a quarantine. One or two broken workers fail 0 of 40 wants. A job that fails everywhere, or for
every tenth partition, still runs each partition once. The cost is that a want fails only after the other runs of the job on its worker have a result.

## Clones

Two machines with one host name replaced each other, and systemd restarted the one that exited.

| Option | Counter-example |
| --- | --- |
| Add the machine ID, or an ID from a file | A cloned image has the same. |
| Add a hardware address | It renames every existing worker, and containers can share one or change theirs. |
| A random name at each start | A drain would not survive a restart. |
| The new process takes another name if its own is in use | An idle worker appends nothing, so a dead predecessor looks alive. |
| The replaced process takes another name and saves it | Chosen. Only a live process can notice its replacement. |

The fold moves the started runs to the new name. Otherwise they would occupy the slots of the idle clone.

## Another worker's credential

The worker role could end any run and write any partition's record. The node now records the user in a registration's metadata,
the scheduler copies it into `RunScheduled`, and each append is checked against that event. Metadata was chosen over data because a
retry through a node of format version 1 must remain a duplicate. A check against the folded state was rejected: a follower folds up to 250 ms late.
A secret per run was rejected because every worker can read all build streams.

**A quarantined worker that is the only one left.** An independent model tester saw a partition fail 11 times there with `max_attempts: 3`. That is intended, and
`TestQuarantinedWorkerIsUsedWhenNoOtherAcceptsAndItsKnownFaultUsesNoAttempt` requires it: counting those failures would fail every want of that job while the healthy worker restarts. The manual now says so.
