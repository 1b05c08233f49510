# A named consumer skipped events that it had written to a socket

An independent model tester found it. With a Unix socket pair as standard output, as in ksh93 pipelines and under Node.js, a reader that
exited early never got 99 or 100 of 100 events, and the next run printed nothing.

## Cause

Only a pipe delayed the acknowledgement until its reader had taken a page. Any other output acknowledged after `write`.

## Fix

A socket is treated like a pipe, with `SIOCOUTQ` as the count of unread bytes. For a Unix socket that count includes the kernel's overhead,
so it errs toward a later acknowledgement. For TCP it covers only the bytes that the peer's kernel has not acknowledged.

## Test

`TestConsumerAcknowledgesOnlyWhatTheReaderOfASocketHasRead` in `internal/cli`.

## Cost

A consumer that writes to a socket exits 250 ms later.
