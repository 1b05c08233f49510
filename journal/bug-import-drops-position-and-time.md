# An import dropped a line's own position and time

An independent model tester found it. A line such as `{"time": "…", "position": 40}` was stored as an event without data, with exit status
0.

## Cause

Any `position` key marked a line as the output of `read --json`, whose store-assigned fields are ignored.

## Fix

A line is an export only if it has an integer `version` and `position`, an RFC 3339 `time`, data, and a stream or metadata. Any other line
with one of those store-assigned fields is refused.

## Test

`TestOnlyAnExportedLineMayHaveFieldsThatTheStoreAssigns` in `internal/event/eventjson`.

## Cost

An export from which only some of `version`, `position` and `time` were removed is refused.
