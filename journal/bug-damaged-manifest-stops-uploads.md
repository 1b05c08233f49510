# A new leader uploaded nothing while the latest manifest was damaged

**Found by** an independent model tester.

**Symptom.** After a restart, a change of leader or one failed request, `archive_error` named the manifest until an operator deleted it. Nothing was archived or deleted meanwhile.

**Cause.** Each epoch starts from the latest manifest.

**Fix.** The writer takes the last intact manifest, if any, adds the catalogs that the realm has recorded, and continues after the damaged one's sequence.
It still refuses if the intact manifest has events that the realm lacks. It drops the earlier epochs, so no segment of theirs is cleaned up.

The usual first manifest of an epoch would repeat the earlier restore point, and a restore would take that for the latest without a word.
So this epoch commits nothing until it has a whole restore point, and deletes its own segments if it fails before that.

**Tests.** `TestNewWriterReplacesADamagedManifestAfterAFailureOfEachRequest` and, in the simulation, `TestArchiveContinuesAfterDamagedManifests` fail without the fix.

**Cost.** That one upload is not split into batches, so a failure repeats all of it. If the request that commits it fails, its segments stay as orphans.
