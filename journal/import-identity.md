# The user names the events of an import

## Problem

The importer derived IDs from a digest of the whole file. So it had to guess what a file was whenever its content changed or recurred.
Three guesses had accumulated: a search for earlier imports, a search for longer imports by reading the stream, and a lock with version handles for concurrent imports.
They still left wrong results with exit status 0:

- A second file with equal content was dropped, and a file with one edited line was stored again.
- Without a read grant, an older copy or a concurrent import stored lines twice.
- An import skipped 99 of 99 new events whose UUIDv7 times lay between deleted ones.

## Invariant

The user names every event, and exit status 0 means that every line is stored. A line without an ID is `SOURCE|INDEX`, so the store's duplicate check decides, atomically.
`event_id_expired` is no evidence that a line was stored, so it fails unless the user passes `--skip-expired`.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Default source | The file's base name | A required flag breaks every ordinary import. The path changes with the working directory, and the inode with each copy; both would store lines twice without an error |
| Index | Per stream | Per file: a line that is moved to another stream, or a rotated log whose streams come in another order, collides with nothing |
| When to find a conflict | Before the first append | At the conflicting line: the earlier lines of other streams are then stored under a source that the user must abandon, and the retry stores them again |
| Files with digest IDs | Find them by probes, and keep those IDs | Refusing them with a count of lines to skip cannot complete an import that the upgrade interrupted |

With one stream, the stored indexes precede the new ones, so a conflict comes first without any check. With several, one probe per 1,000 streams shows whether the source was used,
and only then are the stored lines compared.

The search for digest IDs is the only part of the old design that remains. It runs beside the first pass, and stops after one probe if the first stream is empty or has the source.
It reads CSV rows as that version did, because a file with a repeated header or with `a, b` now gives other events, and so another digest. The lines after such a prefix get `SOURCE|LINE|INDEX`.
A first design continued the plain index there. A rotated log would then have stored its first lines before it met a conflict.

A new name means new events, because two days can have equal files. That makes the rename of a rotation a duplicate. So a default source that extends a used name,
with an equal first line, is refused and names both choices.

The check also covers the lines after digest IDs, and refuses a first line that retention may have deleted; without those, both cases stored a rotated copy again.

## The order of the file

Indexes per stream left a loss. A log had `valve-1 open, valve-2 open`, and after its rotation `valve-3 open, valve-1 open`. No ID had other content,
so the last line counted as stored although the files differ in their first line. Now imports store the lines of a source in the order of the file, in each realm.
A stored line after a new one therefore proves another file. The new line is probed again first, because a concurrent import may have stored both.

| Option | Result |
| --- | --- |
| One running batch with source IDs (chosen) | 300,000 lines into 5,000 streams take 2.2, 2.1 and 1.8 s instead of 1.1, 1.0 and 0.8 s. Imports into one stream or with own IDs are scheduled as before |
| Only the first batch runs alone (not built) | Costs one round trip, but detects nothing if each generation starts with the same line |

## What cannot be decided

No probe finds a digest from a shorter copy of its file, so such a copy is stored again. The earlier version found most by reading the stream.

Two files with one name and equal first lines look like a retry, and a file under an unrelated name looks like another day. The command prints a note in the first case.

## Rows that are not data

A repeated header is skipped, because it cannot be data. Titles, units, totals and a missing header are only refused, with the flag that omits the row and `--verbatim`, which stores it.
A wrong guess therefore costs a flag and never an event. One rule was dropped before a trial: refusing text in a first column of numbers would stop at invoice numbers such as `C536379`.
The first version treated `-` as a missing value, and so would have stored a units row that has only dashes.

## Tests

`TestImportsOfAGrowingFileStoreEachLineOnce` runs seeded imports of random lengths inside each other on the production state machine, and loses requests and answers.

## Cost

One node on loopback, on a shared machine, with `GOMAXPROCS=4`; seconds in three alternating rounds. The first four rows have 500,000 lines without IDs.

| Import | Before | After |
| --- | --- | --- |
| CSV into 5,000 streams, of which the first exists | 4.9, 4.7, 5.5 | 4.3, 5.8, 5.1 |
| The same file again | 6.3, 6.7, 7.9 | 6.4, 7.9, 7.9 |
| JSON Lines into a new stream | 2.9, 3.4, 3.0 | 1.8, 2.3, 2.0 |
| JSON Lines into an existing stream | 2.8, 5.0, 2.9 | 2.9, 3.3, 3.0 |
| 500,000 JSON Lines with IDs | 1.9, 4.5, 2.4 | 2.1, 2.6, 2.2 |

The first version took 4.9 to 5.7 s for the first row, with 40% more CPU time, and 7.9 to 11.9 s for the second, because it parses a file up to three times.
Reading a field without building a map of the line, and omitting the last pass if every line is stored, removed that.

## Behavior in rare cases

- A CSV file's delimiter is the comma, semicolon, tab or `|` of its first row. A first column without a name becomes `column_1`, and the header `a, b` makes the space part of the delimiter.
- A name that extends a used one, such as `a.log.1`, is refused if its first line is equal or deleted.
- With `--overlap skip` and a read grant, a shorter copy of a file that an earlier release imported is refused if its lines are among the stream's last 100,000 events. Otherwise, and from a pipe, its lines count as new.
- An exported line keeps `data`, `version`, `position` and `time`, or drops all that the store assigns.
