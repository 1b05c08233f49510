# The import of a growing CSV file stored half a value, and then every row again

It was a lead of one independent model tester, and another reproduced it. A buffered writer leaves its file in the middle of a row. The import stored `2` for
`26.85`, and the next one, with `--overlap skip`, stored all rows again: 1,419 events for 1,000 rows.

## Cause

A last line needs no line end, and a cut CSV cell or JSON number is still valid. The derived IDs hashed that line, so the grown file had no imported prefix.

## Fix

If the file may grow, such a line is withheld, the other lines are imported, and the command fails with the reason. A file may grow if the user passes
`--overlap skip`, or if the kernel refuses a read lease because a process has it open for writing.

The first version refused the whole file, which would have starved the import of any buffered writer. Exit status 0 was rejected, because a script could then delete a file whose last line was never stored.
Requiring a line end in every file would refuse ordinary files from editors. The kernel gives no lease on another user's file, so that needs the flag.

A tester then showed a regression: a file that had been imported whole, without a last line end, was stored again under `--overlap skip`, because the search no longer saw that line.
The file is now also searched with it. `TestStoredFileWithoutALastLineEndIsNotImportedAgain` failed before.

## Test

`TestUnfinishedLastLineOfAGrowingFileIsNotStored` and `TestLastLineWithoutALineEndIsStoredOnceItsWriterHasClosedTheFile` in `internal/cli/importer`. Both failed before.

## Cost

One more pass over a file whose last line is withheld.
