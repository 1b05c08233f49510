# A manifest referred to objects in an empty mount point

**Found by** an independent model tester, by reading. A test that unmounts the store for each range of an upload's requests reproduced it.

**Symptom.** A filesystem vanished and returned within one batch. The restore point then lacked objects, without an error.

**Cause.** Each object was written to the mount point and read back from there. The manifest went to the filesystem, where its predecessor was present.

**Fix.** Before the commit, the writer checks that its manifest is the latest, and then that each new object exists. In the other order, one outage can pass both checks.
Two outages still could, if the second started between those checks and ended before the commit. No order of checks excludes that.
So a directory store now counts how often a request finds another directory at its path, and a commit fails if that count has changed since the start of its batch or epoch.

**Tests.** `TestNoManifestRefersToObjectsThatWereWrittenToAnEmptyMountPoint`, and `TestArchiveSurvivesUnmountsDuringUploads` in the simulation. `TestTwoUnmountsDuringOneUploadCommitNothing` fails without the count.

**Cost.** One listing for each batch, and a read of one byte for each object. A remount between two batches fails one attempt.
