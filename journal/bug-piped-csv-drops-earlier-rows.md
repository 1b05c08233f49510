# A malformed row in a pipe discarded the valid rows before it

An independent model tester found it. Two valid CSV rows and a malformed one appended nothing, unlike JSON Lines.

## Cause

CSV and CloudEvents find syntax errors while they split the input, and that error skipped the pending lines.

## Fix

The pending lines are processed before the error is returned.

## Test

`TestPipeAppendsTheRowsBeforeAMalformedOne` in `internal/cli/importer`.

## Cost

None.
