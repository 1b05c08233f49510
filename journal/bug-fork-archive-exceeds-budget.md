# A site never deletes a fork archive

**Found by** an independent model tester, on real processes.

**Symptom.** After a restore of headquarters and `fork resolve hq`, the site kept its whole earlier copy, 27.5 MB of a budget of 33.5 MB, and used 41.5 MB.

**Cause.** `findDeletableEnd` allows no deletion in a fork archive, because its last events may exist nowhere else. That also pins the prefix that both histories share.

**Open** (`TestKnownIssueForkArchiveOfAFilteredCopyIsDeletedWithinTheBudget`). Allowing deletion up to the shared position was examined by reading and not built.
Each watermark of the new mirror compares its chain with the archive until it has passed that prefix, and counts nothing as shared if the floor of the archive is above its base.
A wrong order would repeat events in the merged order, and a read of the deleted part would need the uplink to find a history that it has replaced. Nothing is lost meanwhile.
