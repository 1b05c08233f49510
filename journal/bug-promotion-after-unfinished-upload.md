# A promoted headquarters never archived

**Found by** an independent model tester of promotion.

**Symptom.** After a loss of headquarters during its first upload, every upload failed with a checksum mismatch in 0 bytes.

**Cause.** `inheritArchive` tested the state of the restore point for nil, and it was empty. That hid a second cause: a realm without a record of its archive required a restore point in the store.

**Fix.** It tests the length, and any manifest of the realm identifies the store.

**Tests.** `TestPromotedRealmArchivesAfterAnUnfinishedFirstUpload`.

**Cost.** None.
