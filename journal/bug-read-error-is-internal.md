# A read from a failed filesystem answers `internal`

**Found by** an independent model tester, in one of three recorded runs with power losses on loop devices. In the second before the node
ended, a read got `internal` with "input/output error", so the Go client did not try another node. Four scripts did not repeat it.

**Cause,** by reading: a failed read of a block counts as damage and is `unavailable`, but the `EIO` of a scan for a segment's index reached `convertError` as it was.

**Fix.** `convertError` answers `unavailable` for `EIO`.

**Test.** `TestReadErrorOfAFailedFilesystemIsUnavailable` covers only that conversion. A test that failed the reads of a running store took the path
of the damaged block in one run and that of the index in others, depending on the background sealing, so we dropped it.
