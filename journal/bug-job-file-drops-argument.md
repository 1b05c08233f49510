# A job file lost the argument "!"

An independent model tester found it. With `command: [find, DIR, -type, f, !, -name, "*.keep", -delete]`, the stored command had no `!`, and
the job deleted the files that it should keep.

## Cause

YAML reads unquoted text that starts with `!` as a tag, which the decoder discards for a string. An anchor such as `&secret` and a key such
as `NULL` vanished in the same way.

## Fix

Job, configuration and users files refuse tags other than the standard ones, anchors on empty or unreferenced scalars, and null keys. The library leaves no
trace of a lone `!`, so the check parses a copy in which that tag has a name.

## Test

`TestReadErrorNamesTheLineAndTheCause` in `internal/base/yamlfile`.

## Cost

Each file is parsed twice. A node does not start with such a configuration file.
