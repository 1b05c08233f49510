# The cleanup deleted live objects of a new archive

**Found by** an independent model tester.

**Symptom.** After `new-archive` on a running headquarters, the pieces of quiet logs or all manifests vanished within ten intervals, and a restore failed.

**Cause.** `Writer.Clean` deletes by sequence, relative to a manifest that it keeps in memory. That manifest was of the lost archive, and the new one starts at sequence 1 again.

**Fix.** `Clean` deletes only if the store has that manifest, with the same writer ID. Resetting the field when an epoch starts was not enough: a deposed leader cleans without starting one.
`Clean` also checks the latest manifest. If that is missing or damaged, an idle realm writes the next one, or reports the lost store. Before, it noticed only with its next event.

The same tester saw `archived_position` freeze after `new-archive` with larger segments. [The segment boundary at the recorded catalog's end](bug-new-archive-after-deletion.md) ends that; the tester's script passes.

**Tests.** `TestCleanupKeepsTheObjectsOfANewArchive`, `TestIdleWriterReplacesALostOrDamagedManifest`, `TestNewArchiveWithLargerSegmentsReachesTheEndOfTheLostCatalog`.

**Cost.** Two reads of a manifest in every ten intervals.
