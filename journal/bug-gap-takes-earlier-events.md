# A gap took up to 511 intact events

**Found by** the manual's known issues.

**Symptom.** Headquarters was restored without its archive, and a site had deleted later events. The gap after which its mirror continued began at the last whole block, so events that the backup had restored became unreadable.

**Cause.** A node's absent range consists of whole blocks, and the gap was given the same bounds.

**Fix.** The gap starts after the watermark. The segment before it ends with the incomplete block, which nodes read from the archive like any released event. A refill starts at that block's boundary.

**Tests.** `TestMirrorContinuesAfterEventsThatItsOriginHasDeletedAndNoSourceHas`, `TestGapThatStartsWithinABlockKeepsItsEventsAndIsRefilled`, and on processes `TestSiteShipsAfterItsDeletedEventsWereLostWithHeadquartersAndItsArchive`.
