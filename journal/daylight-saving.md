# Daylight saving in schedules and ranges

## Problem

`5 1-5 * * *` with `offset: -1h` in Europe/Amsterdam built T00, T03, T03 and T04 on 2027-03-28. The readings 02:05 and
03:05 are one instant, only the second was used, and its offset fell into the gap and was resolved forward.

## Offsets

| Option | Outcome |
| --- | --- |
| Elapsed time for every offset below a day | Wrong for `0 */6 * * *` with `-6h`: 06:00 names 23:00 of the day before, and T00 is never built. |
| Name the hour that does not exist | No range has it, and jobs would disagree about its meaning. |
| The local clock, and elapsed time only if the result is skipped | Chosen. A tick builds the partitions of both its readings. |

With `0 */2 * * *` and `-2h`, the tick at 04:00 therefore names T01, which began two hours earlier.

The property tests take each distinct kind of change from 2000 to 2045 in every zone, and compare with a clock that is
sampled every 15 minutes. They cover two faults that the example does not show. Without `%z`, the repeated hour was
built after its first half. In America/Nuuk the gap ends the day, so a daily schedule skipped a date; the first fix had that fault too.
They also showed that a schedule which names hours can miss the second occurrence of an hour if the clock goes back by more than its
offset (Antarctica/Casey, 3 hours). A repeated reading now fires twice if the hour that it builds is repeated too, and the property covers every
change of whole hours.

On Lord Howe Island and the Chatham Islands a change splits an hour. A schedule whose minute was not in the remaining part never built it, and in
Chatham's autumn it built T02 before that hour's second part. Such an hour now goes to the first tick after its end, which for a daily schedule can be a day late.
The property omits the split hours before 2025: Caracas in 2016 (02:30 to 03:00) would still skip the preceding hour for `50 * * * *`.

## Ranges

A key for the zone of a job's inputs would leave the default wrong. The zone belongs to the names, so it comes from the
schedule of the job that builds them. A backfill has up to 10 million names and is parsed in every round, so the range
finds each change of offset by binary search and never lists its names.

## Zone data and cron

`time/tzdata` is only a fallback for the host's files. The binary now embeds the Go distribution's archive and reads only that.

Vixie cron (`entry.c`, `cron.c`) sets `DOM_STAR` and `DOW_STAR` from the first character of a field, and requires both
day fields to match if either is set. So `0 0 */2 * 1` means Mondays with odd dates. Our parser fired on odd dates and on Mondays.
