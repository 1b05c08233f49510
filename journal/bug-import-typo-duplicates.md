# A corrected file without IDs was stored twice

An independent model tester found it. One of 5,000 lines named the realm `site-1`. The import stored the other 4,999 and failed, and the
corrected file stored them again.

## Cause

The first pass checked only the syntax of single lines, and an edit changes every derived ID.

## Fix

For a file with derived IDs, the first pass refuses a line after a seal, and probes all streams with appends that cannot succeed. That
reveals unknown or unreachable realms, reserved names, missing grants and seals before anything is stored.

A conflict of a line's own ID in a file that also derives IDs is still found only when that line is appended. The error then says that the
stored lines must be removed with the edit.

## Test

`TestFileWithoutIDsAndWithARefusedLineAppendsNothing` in `internal/cli/importer`.

## Cost

One refused append per realm and 1,000 streams, and memory for each stream's name. While one of its realms is unreachable, such a file
stores nothing.

## A variant

A tester showed that a grown file skipped the check of seals, because one stored ID decides the answer to a whole probe. Such a probe
is now repeated with new IDs. `TestGrownFileWithALineForASealedStreamAppendsNothing` shows it.
