# A repair ignored the merged order in a copy from before a restore

**Found by** the manual's known issues.

**Symptom.** Such a copy replaced the archive and ended before a gap. The repair declared the merged order lost from position 1, although the copy had its start.

**Cause.** No chain hash crosses a gap, and nothing recorded how many merge records a restore had kept.

**Fix.** The records tell it themselves. Each adds an event, so a segment was kept exactly if its counts are within those that the restores have kept, and each restore used a full backup from after that history's start.
Recording the count in `RealmRestored` was simpler, but would not help an earlier restore.

**Test.** `TestRepairKeepsTheMergeSegmentsOfACopyFromBeforeARestore`, whose archive also has abandoned records.

**Still open.** If a promotion or restore has replaced the merged order, nothing tells how much of a mirror it kept. Equal lineages would not exclude a site whose disks were rolled back, so those segments stay unused.
