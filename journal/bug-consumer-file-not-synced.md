# A named consumer saved its cursor before its file was synced

An independent model tester found it. After `replay --consumer NAME >> FILE` and a power loss of that host, the file lacked 1,000 events
that no later run printed.

## Cause

The cursor became durable in the realm while the lines were only in the page cache.

## Fix

A consumer or group member syncs a regular file after each page, before it acknowledges the page. A failed sync ends the command.

## Test

`TestConsumerAcknowledgesOnlyWhatItHasSyncedToAFile` in `internal/cli` writes to a file whose sync fails.

## Cost

One `fsync` per page. Its effect on throughput was not measured.
