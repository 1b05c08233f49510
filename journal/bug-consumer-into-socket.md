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

## TCP

The other host's kernel acknowledges bytes that no program has read, so a consumer still skipped events there. Nothing on this host shows what the reader has taken.
Waiting for an orderly close would work for a run that ends, but would never save under `--follow`. So a network socket is refused before anything is printed.
`TestConsumerRefusesToPrintIntoATCPSocket` failed before. A service that gives the command a TCP connection as its output needs a pipe in between.
