# An edited export was imported with its old payload

An independent model tester found it. A payload with a line break is exported as both `data` and `data_base64`. After `jq` had corrected
`data`, the import stored the uncorrected bytes.

## Cause

For an exported line, `data_base64` replaced `data` without a comparison. The same held for metadata.

## Fix

Both forms must be the same JSON value, apart from whitespace, escapes, member order and the notation of fractions, which `jq` changes.
Integers are compared exactly. Otherwise the line is refused, because either form may be the edited one.

## Test

`TestExportedLineWithAnEditedPayloadIsRefused` in `internal/event/eventjson`.

## Cost

Such lines are canonicalized twice. A tool that rounds large integers now causes a refusal.
