# Headquarters archived into an empty mount point

**Found by** an independent model tester.

**Symptom.** The archive's filesystem was unmounted for a while. Uploads went to the empty directory without an error, and headquarters and a
site deleted those events. After the mount returned, no node and no archive had them.

**Cause.** A missing object counted as proof that it was never written. A running writer committed the next manifest although its predecessor
was gone, and a new writer started over in an empty store.

**Fix.** A manifest is deleted again if the listing lacks its predecessor. A history whose Raft state records an upload refuses a store with
neither a manifest nor a catalog of it. An empty store cannot tell a lost archive from an absent one, so the operator does, with an object `new-archive`.

The check was first skipped for a restored history, which could so upload into the mount point, and a restore from a file saw no later restore point there.
Both now look for a manifest of the history that the backup records as archived.

**Tests.** `TestNothingIsArchivedToAStoreThatLacksTheArchive`, `TestRestoredHeadquartersRefusesAnEmptyMountPoint`, `TestHeadquartersFromItsOwnLogUploadsNothingToAnEmptyMountPoint`.

**Cost.** Uploads to a replaced bucket need that object, also after a restore. A realm's very first upload cannot detect a missing mount, nor can that after a restore of a full backup which precedes it.
A backup of only the own log, or a salvage without Raft state, does not record whether the realm was archived. A tester restored both against an empty mount point, so those need that object too.
With `--ignore-copies '*'` such a restore skips that check, and its first upload still went to the mount point. The writer of such a history now needs a restore point of the realm in the store, or that object.
So does a realm that was restored this way and gets its first archive later. A check at the restore was rejected: it would block the one option that works without the archive, and miss a mount that is absent only on the later leader.
