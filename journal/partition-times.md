# Partition times

## Problem

A job with a `time_field` needs the partition of an event's time. The release inferred it from three things at once: the names of the variables, the ticks of the
schedule, and the constants in the schedule's path. Each source had its own mixture, and the inverse, which bounds the replay of a partition's sources, was a fourth guess.
Eleven bug files are variants of that. Offsets such as `{hour-1}` counted in UTC, so in Amsterdam the input of 2026-03-29T03 was an hour that does not exist. It expanded to
nothing, and the want succeeded without it. Five of thirteen ordinary spellings of a time were unreadable, and only the node's log said so.

## Decision

`time: {variable, format, period, start, zone}` is one `timeScale`: equal periods of wall clock time, `formatValues` and its inverse `findStart`. A want whose value is not
in its image fails, because no event could ever select it. A randomized test checks the inverse around the changes of five zones.

| Option | Result |
| --- | --- |
| One variable only | Cannot express `{day}/{hour}`. Values have no `/`, so `variable: day/hour` needs no further syntax |
| `period` as a cron expression | Expresses unequal shifts, but the start of a period needs a search, and nobody can read the key. Not built |
| `period` without `start` | Weeks from Sunday and shifts from 06:00 could not be converted |
| `{hour-1}` in periods | Adding the key would change what `{minute-15}` means. Offsets still count in the format's unit |

## Conversion

The format comes from two sample times with distinct fields: the parts of a variable that differ are its verbs. The period is the common divisor of the distances between
scheduled partitions at 500 probes, and the schedule is regular if no distance is longer. `job apply` refuses an irregular one, and prints the key with that divisor.

The conversion is part of `Compile`, once per definition, and not an event. An event would not have removed any code: stored events, job files without the key and a
headquarters of the release all keep supplying the old form.

## What failed

- The shortest distance as the period: for ticks at 6, 14 and 20 it suggested 6 hours, which the schedule then violates. The suggestion must itself be accepted, and a test applies it.
- Deriving the format from the first name of a range: `{a,b}-%Y%m%d` became `a-%Y%m%d`, and no event would have selected `b`. The first and last name must agree.
- "Every partition" as the fallback for an ambiguous stored job is safe, but each live event would rebuild its whole history. Such a job keeps the lookup of the nearest ticks.
- A schedule named a period of two hours `T01` when the clock skipped its start at 02:00. With a declared time it is `T03`, as for events. A converted job keeps its names and the lookup.
- The design expected 400 fewer lines. The inference that was deleted had about 350, but the declared scale, the conversion and the refusal have more, so the package grew.

## Behavior in rare cases

- If several variables share a segment, a `month`, `day`, `hour` or `minute` takes its ISO or compact form, or else digits.
- From the start of a period of over an hour, offsets count on the wall clock. Others pass over the times that daylight saving skips in the input's zone, or else in the job's.
- A `time_field` without an offset is in both occurrences of a repeated hour.
