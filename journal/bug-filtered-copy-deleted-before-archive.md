# A site deleted its filtered copy before headquarters had archived it

**Found by** an independent model tester.

**Symptom.** While the uploads of headquarters failed, a site with retention deleted exported events. Only the disks of headquarters had them then.

**Cause.** No realm can be restored from a filtered copy, so all of it counted as deletable. A site knew only how far its own log was archived.

**Fix.** Each offer of an accepting realm says which prefix of that log is archived, and a relay passes that on. A filtered copy has its own chain hash,
so the prefix is a history and a position. It counts if that history is in the copy's lineage, up to the end of that history, or if its link continues the copy.
Offers already reach every node of the site, and unknown fields are skipped, so the format version stays. A Raft command would have survived a restart, but needed version 3.

**Tests.** `TestSiteKeepsItsFilteredCopyUntilHeadquartersHasArchivedIt` on real processes, where the site deleted 2,116 unarchived positions without the fix,
and `TestFilteredCopyIsDeletedOnlyOnceItsOriginHasArchivedIt`.

**Cost.** About 12 bytes per offer from headquarters. A site exceeds its budget while headquarters cannot archive or runs an earlier build.
A site whose nodes restart while cut off deletes no more of the copy until the link returns.
