# A second `job rebuild` of one version did nothing

Found by an independent model tester. A site had built a partition with a local override after the first request. The second request succeeded, and the partition stayed stale.

**Cause.** The request is a flag of the definition. The flag was set already, so nothing was appended and no realm scanned its instances again.

**Fix.** Each request appends a definition. A repeated one finds no instance of another version, and rebuilds nothing.

**Test.** `TestSecondRebuildOfAVersionReplacesWhatAnOverrideHasBuilt`.

**Cost.** A retried request raises the job's `version` again and repeats the scan.
