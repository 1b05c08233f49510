# A failed export could leave a valid table

An independent model tester found it. An Arrow export that ended with its terminal was read as a table of 576 of 200,000 rows. A prefix
without a realm gave exit status 1 and a valid empty Parquet file.

## Cause

Arrow readers take the end of any batch for the end of the stream. The prefix was checked after the table had been finished.

## Fix

Without `--follow`, the last byte of each Arrow message is written with the next one. The check of the prefix is the last item of the
replay.

## Test

`TestArrowStreamIsInvalidUntilItIsFinished` in `internal/event/eventtable`, and `testdata/ambiguous.txtar` in `test/interfaces`.

## Cost

A reader of a pipe gets each batch one page later.
