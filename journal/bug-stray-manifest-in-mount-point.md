# Old objects in a mount point passed for the archive

**Found by** an independent model tester, by reading. Unit tests reproduced both forms.

**Symptom.** While the archive's filesystem was unmounted, headquarters uploaded to the mount point without an error, and could then delete those events.
The mount point had either a manifest that a failed commit had left there, or an earlier copy of the whole archive, as after a move to a filesystem at the same path.

**Cause.** Any manifest counted as proof of the archive. A stray one even has the sequence that the next epoch uses in the real store, so a running writer took it for its own.
A catalog that the realm had recorded and the store lacked was uploaded again without `new-archive`.

**Fix.** A writer starts only if the store has an object that the manifest refers to, and every recorded catalog that is ahead of it. Before each commit it reads its manifest and compares the writer ID.

**Wrong guess.** That seemed enough, but seed 16 of the new simulation lost the restore point. The likely cause is a writer that loads the stray manifest and then commits its successor to the mounted store.
The seed passes since the [count of mount changes](bug-archive-unmounted-during-batch.md) guards every commit, and not only those of uploads.

**Tests.** `TestNothingIsArchivedToAMountPointWithOldObjects` fails without the fix. `TestArchiveSurvivesAMountPointWithStrayManifests` adds the fault to the simulation; it also passed 16 seeds before the fix.

**Cost.** One read of the manifest for each batch, and one of a byte for each epoch. A store that lacks a recorded catalog, such as a lagging replica of a bucket, now needs `new-archive`.

**Limit.** A complete earlier copy still passes until some log has archived a segment that it lacks.
So does an empty mount point while the realm has no recorded upload. `TestKnownIssueNothingIsArchivedToAMountPointThatTheRealmCannotTellFromItsArchive` shows both.
