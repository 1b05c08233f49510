# A truncated download looked complete over HTTP/1.0

An independent model tester found it. Behind nginx with its default proxy settings, `curl --fail` exited with 0 although the node had
stopped during `GET /v1/backup`.

## Cause

Only the missing last chunk reports a failure, and HTTP/1.0 has no chunks.

## Fix

A backup and an Arrow export, which had the same fault, are refused below HTTP/1.1 with a message that names the proxy setting.

## Test

`TestDownloadWithoutALengthIsRefusedOverHTTP10` in `test/interfaces`.

## Cost

A proxy must use HTTP/1.1 for these two requests.
