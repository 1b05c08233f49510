# Stale partitions, job code and optional inputs

## Problem

A rollup stayed `built` with 300 of 301 readings. Job code had to be installed on 800 machines, and one report combined two versions
without a sign. One site that was cut off blocked the report of all. A killed idle worker stayed `ready`.
The options below were compared by reasoning; only the chosen ones were built.

## One mark, then a taint

Late events, another code version and a late optional input all append `PartitionStale`. One step later hands due partitions
to an ordinary taint, 24 at a time as a list range, so the cascade, its barrier and its path across realms are unchanged.

| Option | Why not |
| --- | --- |
| Taint at the first late event | Each arrival cancels the run, so a steady trickle yields no output. |
| Mark in the partition's stream | A consumer's success is conditional on that stream's version, so a mark would cancel its readers. |
| Taint all partitions of a new version at once | It would bypass the check that their sources are still readable. |

## Finding late events

| Option | Cost |
| --- | --- |
| Match prefixes when an append is applied | Every append pays, on the path of the main job. |
| Poll the sources of each built partition | It grows with history. |
| **Replay each literal prefix through the index** | The events under that prefix. |

With 3,000 matching and 3,000 other events and one restart, the scheduler reads exactly 3,000, and an idle realm appends nothing.
An event is late if its position follows that of `RunScheduled`. No clock takes part, so a repeated check is harmless and the position
is recorded only every 256. An event between scheduling and the job's first read causes one needless rebuild.
A prefix that ends in a variable matches a stream in several ways (`sensor/1` and `sensor/10`), so all assignments are checked.

The check for deleted sources can cross a 600 ms uplink, and the scheduler's reads time out after 250 ms. It therefore runs outside the round, which polls it.

A wrong guess: the first test required a stale partition's output to stay readable at a cut-off site whose sources were deleted.
Retention moves old outputs to the archive too. Only the state stays local. So a rebuilt rollup's forecast could use up its attempts
on the deleted outputs of other hours. Such a run now ends with `inputs_deleted`, which uses none.

The simulation first checked only the end of 12 long runs, and passed with events during a run ignored: a later taint had repaired each
miss. It now also ends 60 short runs.

## Wants for stale partitions

A want for a stale partition was satisfied at once, so `append`, `want create --wait` and `partition cat` returned 300 of 301 readings for 30 s.
A want of a client or another realm now waits until the search has passed its position, and then for each stale instance in its lineage whose run precedes it.

| Option | Why not |
| --- | --- |
| Treat a stale partition as unbuilt | Under a steady trickle every instance is stale when its run ends, so no want is ever satisfied. |
| Rebuild all stale partitions at any want | An unrelated want would wait for a whole `job rebuild`. |
| Delay the wants of schedules, backfills and inputs too | No client reads their outcome, and they would cancel the effect of `rebuild_delay`. |

With a reading and a want every 3 s and a job of 10 s, each want is satisfied within 21 s of virtual time, by a run that started after it.

## Code

The archive is a sealed stream named by its hash, so shipping, exports, backups and retention carry it. A copy in each site's own log
would outlast a restore of headquarters, but would travel back over 40 uplinks. The hash covers names, executable bits and contents, not ZIP
bytes, which differ with file times and compressors. Each run extracts its own copy, because a shared tree lets one run change the next.

`job rebuild` is a flag in the definition. A message per site could overtake the code, and needs a list of sites.

The previous release ignores unknown keys, so it would run a new command without its code. The metadata `build_format` would stop
all its imports from headquarters, wants included. With the event type `JobDefinedV2` it skips only that job.
The key `version` collides with the stored definition's integer `version`, which that release decodes. The stored form calls it `code_version`.

## Idle workers

A heartbeat event per worker would make an idle fleet write and ship for ever. Marking a worker as lost when its subscription ends misses
a machine that has both the worker and its node. So a worker calls `RenewWorker`, which the leader notes in memory. Only a call that reaches another node appends an event.

## Open

- A rebuild every five minutes cancels a consumer that needs longer, for as long as arrivals continue.
- The cascade does not check the sources of consumers. If retention has deleted those and the uplink is down, their jobs fail.
- Retention keeps every version of a job's code, at most 6 MiB each. A sealed stream that is named by its hash cannot be appended again, so deleting one would make a
  return to that version fail at every site that lacks it. Deletion needs a stream per upload.
