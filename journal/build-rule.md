# One rule for whether a partition is current

## Problem

Build invalidation caused 62 of the 255 bug files, and 26, 10, 14 and 12 of them in successive rounds of fixes, so it did not converge.
The scheduler pushed a taint to each consumer for every cause, and searched ancestors while that push lagged. The two had to agree, and each had limits at which it gave up:

| Limit | Wrong answer |
| --- | --- |
| 8,192 input watches | 4,096 of 8,300 reports stayed `built` after their optional input had arrived |
| 1,000 ancestors in the search for stale ones | A want was satisfied despite an earlier late event |
| Reports of hidden ancestors, up to 1,000 partitions | A cut-off site used what its own taint reached, without saying so |
| None: a late event was a taint | It canceled the consumers' runs. Three reservation protocols kept that from starving them |

## Decision

`model.Evaluator` computes the state from the records, the open taints, the marks of the source search and the jobs. Everything else only selects what to evaluate.

- **A stale instance is replaced in place.** The `PartitionBuilding` record points to it, so it stays readable. Its successor is announced afterwards, by the event that announces taints.
  A realm of format version 2 reads that as a taint for late data, and rebuilds its consumers.
- **A want evaluates at its own position.** The trace has one number, the last position of a want for which the run is recent enough. It is the minimum over the inputs at scheduling, so no recursion over positions is needed.
- **An owner's answer is final for the wants that preceded the request.** That ends the wait for an input which is always stale again on arrival, in another realm or in this one.
- **The search over the consumer index stays,** with a smaller job: it writes `PartitionTainted` for realms that cannot read the lineage, cancels readers and creates the rebuilds. No answer waits for it.
- **Memoization** is by partition, with reverse edges, as in Salsa. The fold reports each local change, and one filtered read per mirror reports the others. The budget counts reads, and records outlast verdicts, so an evaluation always continues.

## Options that were dropped

| Option | Why |
| --- | --- |
| Every want waits for all stale lineage | Two consumers of one busy input would rebuild it for each other without pause, whatever `rebuild_delay` says |
| Rebuilds wait for nothing | The top of a diamond is built twice. Hence three kinds of staleness, by who waits |
| Keep the version condition on a run's local inputs | The rebuild's own record refuses the consumer's success. The scheduler now writes `any` there, which also works for older workers, and the step that taints an instance cancels its readers in the same append |
| A taint names only the current instance | A consumer of a replaced instance would stay usable. A taint names all earlier ones, and the search follows their chain with a cursor |
| Clear all verdicts at any change | Quadratic for the rebuild of a chain |
| Input watches in the fold without eviction | Unbounded state in every checkpoint. The leader derives them from the records in each epoch instead |
| Ignore late events behind hidden lineage | It broke a promise silently. A client's want now asks the owner if this realm has had a mark since the last answer, and is `unconfirmed` during a cut |

## Wrong guesses

- That a canceled rebuild needs no record, because the partition still shows as stale. The [oracle](../test/simulation/builds) found partitions that stayed stale for ever. The fold now queues them again.
- That an answer for an invalid input could be remembered by its run alone. The answer to the first build then suppressed every later request.
- That evaluating after each success is free. It tripled the scheduler's time for 10,000 rebuilds (1.7 to 5.6 s of CPU in one process), mostly in repeated reads of earlier records. The last record of a run now repeats its trace.

## Causes in another realm

**A job that the owner defines** is in its catalog, which its mirror has, so nothing more need be published. The evaluator reads that catalog after the records of each foreign partition.
One read per realm would compare a newer trace with an older definition, and the stream of the trace's job would miss a renamed job.

**A filtered copy** has neither the marks nor the jobs of headquarters. Its wants now [ask the owner](build-confirmations.md). These designs for publishing the state instead were examined by reading, and none was built:

| Design | Obstacle |
| --- | --- |
| Export the marks | A site cannot follow hidden lineage to the marked instance, and a mark's reason names hidden streams |
| Announce stale runs among the invalidations | A site of format version 2 takes them for taints |
| A state stream per partition, granted with it | A sender of format version 2 would select other rows, and the upgrade of a selection would need its own backfill |
| A state stream per run, below a prefix that selections gain at format version 3 | The most promising: it names only run IDs, and the existing backfill applies. Retention must free these streams |

Each needs the owner to find the exported instances whose state has changed. A search from the marks misses job versions, their reversal, and instances that are built from stale inputs.
A scan of all exported partitions finds everything, but never ends in a busy realm, and displaces the records that wants need.

New seeds showed two other bugs:

- A job drops an input and keeps its version. A client's want failed if the rebuild of that stale input did. Satisfying it as `stale` failed the oracle's check `want_no_rebuild` in 2 of 4,000 seeds, so the partition is now rebuilt without that input.
- A restore moves commit times back and loses an imported invalidation. `isMirrorBehind` is then true whenever that mirror lags, until the origin appends that version again, so its partitions count as missing
  and a run can omit a fresh optional input. The audited history is no proof of a later one, because a mirror that is being filled has its earlier histories audited again.
  It caused both failures in 6,000 new seeds. An import now records the count of its origin's histories, and a mirror with more is not behind. That leaves a restore to a backup that precedes another restore.

## Wants that expired although their partition was built

An independent checker saw that twice. The expiry is conditional on the partition's version, so the record was the one that the scheduler had read.
With a timely record, the code expired a want only if a taint was pending in its lineage or an ancestor was stale, and that workload has no sources.
So it was the intended case, which the checker does not model. This is an argument from the code; the two runs were not reproduced. The want's message now names the case.

## Sites of format version 2

The first version deleted the reports of hidden ancestors. A site of format version 2 takes a hidden input without a report for independent of its own data, so it satisfied wants that its taint or late event had reached.
Headquarters again sends them (`scheduler/ancestor_reports.go`) to each realm without a connected link of format version 3. An upgraded site therefore gets them during a cut, and ignores them.

- The search reads the record of each instance, not the head of its partition, because a replaced instance can now be in a usable lineage.
- Such a site finds its stale partitions through the last record of each partition, and `PartitionBuilding` had no inputs. While a realm may have version 2, that record repeats the inputs of the instance that it replaces.
  The record of a failed or canceled attempt does not, because the inputs of a failure are its trace.
- Confirmations needed no change: they are taints, applied in order after the invalidations.
- Random wants, taints, late events and cuts on real processes, four seeds: 3 of 283 wants missed a late event, and 5 of 278 with headquarters on the release too. Without the reports it was 4 of 143 in two of them.

## Costs

- A new leader, and each query of a partition, reads the whole lineage. The release stopped at the last run that was checked after a taint.
- At format version 2 no stale instance is rebuilt, because an older node would take its consumers for current.
- A neighbor with format version 2 announces its late events as taints. Without the reservations, continuous ones can cancel every run of a long consumer until it is upgraded.

## Against the release, on an idle machine

Three alternating runs of 95c02e4 and 9a8600b on 32 cores: `bench builds --nodes 3 --hq-nodes 3 --workers 8 --runs 0 --free-slots 20 --want-rate 10`, with run directories in memory.

| Scenario | Release, s | The rule, s |
| --- | --- | --- |
| `shared-inputs` | 2.09, 2.06, 2.03 | 2.36, 2.44, 2.57 |
| `rebuilds --size 10000` | 5.82, 5.97, 6.12 | 5.95, 6.51, 6.97 |
| `chain --size 300` | 8.73, 10.03, 9.71 | 9.26, 8.97, 10.55 |
| `lists --size 4000` | 0.057, 0.062, 0.025 | 0.041, 0.039, 0.035 |
| `burst --size 400` | 8.82, 8.62, 8.17 | 8.07, 8.51, 9.83 |
| `subscribers --duration 3s`, CPU ratio | 1.42, 1.39, 1.27 | 1.26, 1.41, 1.24 |

So "no slower" is missed in `shared-inputs` by 18%, and probably in `rebuilds`. In a profile of `shared-inputs`, 13% of the node's CPU time is the evaluation of each finished
instance before its want is satisfied: 8% to read and decode its record of 720 inputs, and 6% to visit them, of which half builds the index of dependents.

## Clock steps that overlap, or that no scheduler sees

| Wrong answer | Cause | Fix |
| --- | --- | --- |
| A want expired early after a step during a failover | The new scheduler took the step for an outage | The realm clock reports the size of its last step, which every running node has measured |
| A want lost the duration of one append after a step back | A reading applied to the wants that were created during its append | It names the position at which it was taken. The round no longer ends for it, because a steady stream of wants would then starve the scheduler |
| A partition stayed built early after two errors | The first repair ran while the clock was ahead again, and its rebuild kept the first tick | The second repair includes the positions of an error whose ticks were not due |
| The same, in 2 of 500 seeds with clock errors and failovers, after that fix | The rebuild was requested through another realm after the second repair had ended | A rebuild waits until its tick is due. Canceling it would be wrong if the clock is behind |
| The same, in 1 of those seeds | The repetition of a failed want had no tick | It inherits that of the want |

The oracle no longer exempts early expiry after a clock step.

## Behavior in rare cases

- A want is `stale` if the owner of an input says so or has been out of contact for 30 s, an optional input was stale when `optional_after` ended or its rebuild failed, the job has another version or is deleted, or its sources are unreadable. A restored realm sets `unconfirmed` until it has mirrored the lineage again.
- After a taint, a site sends headquarters `@confirm:ID`, a taint that names no instance. Wants over hidden lineage wait for its answer while the link is up. A partition with inputs in several realms can be rebuilt once for each.
- A request that would overtake its requester's taint waits up to 5 s, and then gets `unavailable`.
- Between realms that do not mirror each other, a request is refused if that is known. Otherwise a want fails after 5 to 10 minutes of contact, or about 20 s if the owner has no job. A taint or backfill fails after that longer time if the owner has never had a job, and otherwise stays pending.
- At 100,000 partitions that await their `rebuild_delay`, rebuilds start without it.
- Only the streams of wants, runs, taints and backfills can be sealed. The first release accepted any seal: a partition whose stream has one is `failed` permanently, and one on `scheduler/invalidations` stops the realm's taints.
