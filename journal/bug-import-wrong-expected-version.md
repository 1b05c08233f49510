# An import with a wrong expected version succeeded

An independent model tester found it. Two writers imported files with `--expected-version 0`. The second file started with a line that the
first had stored at version 2, and its other line was appended.

## Cause

The import raised its expected version to the last version of any duplicate. An empty input checked no version at all.

## Fix

A duplicate advances the expected version only if it leaves no gap after it. An empty input sends the condition alone.

## Test

`TestStoredLineDoesNotExcuseAWrongExpectedVersion` in `internal/cli/importer`.

## Cost

None.
