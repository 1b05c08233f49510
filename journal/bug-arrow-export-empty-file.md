# An Arrow export that fails before it connects leaves 0 bytes

Found by an independent model tester, as a lead. The manual says that readers refuse the output of a failed export, but some Arrow readers take 0 bytes for an empty table.

Cause: the schema stayed in the writer's buffer until the first page, and only a replay that had started called `Finish`.

Fix: the writer flushes the schema at once, without its last byte, which also covers a process that is killed while it connects. A failed connection writes the failure marker.
With `--follow` the schema is not flushed early, because it would be a valid empty stream. An invalid flag still leaves 0 bytes.

`TestArrowExportThatCannotConnectLeavesAnInvalidStream` and the first assertion of `TestArrowStreamIsInvalidUntilItIsFinished` failed before.
