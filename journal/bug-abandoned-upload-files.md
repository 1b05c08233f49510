# A crash left `.upload-*` files in a directory archive

**Found by** an independent model tester, by reading. Nothing was lost, but each crash could waste up to a segment for each running upload.

**Cause.** An object is written to a hidden file and then linked. Listings omit such files, so no cleanup saw them.

**Fix.** Each cleanup deletes those that are older than an hour, from `manifests/`, `temporary/` and the last directory of each of the last eight epochs.

**Test.** `TestCleanupDeletesTheFilesOfInterruptedUploads` fails without the fix.

**Cost.** Up to ten directory listings for each cleanup. A file stays if eight more epochs start within that hour, or if a restore ends its history. It can be deleted by hand.
