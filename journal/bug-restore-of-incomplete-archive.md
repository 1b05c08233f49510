# A missing object blocked every restore, or was not noticed

An independent model tester (operator tools) found it. Without one piece of a connected site, the dry run passed and every restore failed with `internal`. Without a segment, the restore succeeded.

**Cause.** Nothing listed the objects of a restore point, and `--ignore-copies` did not apply to its logs.

**Fix.** The plan lists the segments and pieces, and refuses with the flag. With that, a mirror ends before its lost piece, and the merged order is replaced.

**Tests.** `TestRestoreRefusesAnIncompleteArchiveUntilTheLossIsAccepted`.

**Cost.** One listing of the segments, and a request for each piece. A restore of an incomplete replica now needs `--ignore-copies`.
