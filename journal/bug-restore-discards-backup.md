# A restore dropped an intact backup for an incomplete archive

An independent model tester (operator tools) found it. The archive was one event longer than the file and lacked a segment of a retired site. The restore succeeded, and those events were unreadable.

**Cause.** The plan compared only ends and declared gaps, and released every archived segment unseen.

**Fix.** The restore reads the archive's copy of what the file has. After a loss it stages the file, and continues that like a survivor.

**Tests.** `TestRestoreTakesFromTheBackupWhatALongerArchiveHasLost`.

**Cost.** A restore of a file reads as much of the archive as the file has.
