# After a rollback of headquarters, a site with retention never shipped again

**Found by** an independent model tester, on real processes.

**Symptom.** Headquarters was restored from an older file with `--ignore-copies '*'`. The mirror of a site that had deleted later events stayed at the file's position.

**Cause.** A site reads its deleted events through its uplink, also to ship them. Headquarters looked only in its own mirrors, although the restore point of its earlier history had them.

**Fix.** For a floor beyond the mirror's watermark, it also searches the restore points of its other histories for the floor's chain hash.
Keeping the archive's mirrors in such a restore was rejected, because the operator has asked for the state of the file.

**Test.** `TestSiteShipsItsDeletedEventsAgainAfterARollbackOfHeadquarters`, from a full backup and from the own log. The tester's script passes.

**Cost.** Those events cross the link twice.

## Still open

If the archive is lost as well, no realm has the prefix, and the site ships nothing more. The mirror would have to skip it. A watermark alone puts the lost
positions into the merged order, where every replay would stop; skipping them silently breaks the promise that a replay has no gap.
It needs an operator's command, a replicated record of the gap and an error for readers, and so format version 3. That was designed by reading and not built.
A second look found no smaller safe fix: the mirror cannot tell a lost archive from an unmounted one, so an automatic skip could discard events that still exist.
The site's health now [shows the failing transfer](bug-new-archive-starves-new-site.md).
The test is `TestKnownIssueSiteShipsAfterItsDeletedEventsWereLostWithHeadquartersAndItsArchive`.
