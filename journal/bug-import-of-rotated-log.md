# A log that was rotated during its import was stored under wrong IDs

An independent model tester found it. A file was truncated and refilled between the two passes of an import. Its new lines got the old
content's IDs, with exit status 0, and the rotated copy then stopped with `event_id_conflict`.

## Cause

The first pass derives the IDs from a digest. Nothing checked that the second pass read the same bytes.

## Fix

The first pass records a checksum for each 256 KiB, and the second uses no block before it has compared it. A temporary copy of the file
would also work, but needs as much disk space again.

## Test

`TestFileThatIsRewrittenDuringItsImportStoresNoLineUnderAnotherID` in `internal/cli/importer`.

## Cost

Each pass hashes the file once more.
