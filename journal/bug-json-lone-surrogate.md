# JSON with an unpaired surrogate escape was refused

An independent model tester found it. An HTTP append with `"\ud83c"` in its data, as JavaScript writes for a string that is cut inside an
emoji, got `invalid_argument`.

## Cause

The JSON library applies RFC 7493 by default, which is stricter than RFC 8259.

## Fix

Payloads are read without that check, and their bytes are checked for UTF-8 separately. Names and IDs stay strict, because a replacement
character would make different IDs equal. Imports with `--id-field` or of CloudEvents had the same fault.

## Test

`TestUnpairedSurrogateIsValidInAPayloadButNotInAnID` in `internal/event/eventjson` and `TestUnpairedSurrogateInDataIsImported` in
`internal/cli/importer`.

## Cost

One more scan of each JSON payload. A stored payload with such an escape is now returned in `data` instead of `data_base64`.
