# `archive repair` did not notice a damaged segment

**Found by** the manual's known issues.

**Symptom.** The repair succeeded, and reads of the segment stayed `unavailable`. The remedy was to delete the object, which also lost its intact blocks.

**Cause.** The repair took a listed key and its catalog page as proof of the events.

**Fix.** After the repair by listing, the request reads every stored segment, beside the running uploads, and creates a marker for each damaged one. A second repair uploads the intact runs of blocks
as new segments, and treats the rest as missing. Every later repair reads a marked segment before using it, so a gap neither closes with the damaged object nor stays once that is replaced.

| Rejected, by reasoning | Why |
| --- | --- |
| Read each segment within the repair | Uploads and retention would stop for as long as a read of the whole archive takes |
| Keep the damaged keys in memory | The next leader would close the gap with the damaged segment |
| Delete the object | It may be the only copy of its intact blocks |

An independent model tester found that the first version read the segments only once the repair had committed, so `--declare-lost` could commit more than had been listed. It now always reads them, by listing, because catalog pages may be lost.

**Tests.** `TestRepairListsTheDamagedBlocksOfAStoreWithoutTheLastSegment`, `TestRepairFindsADamagedSegmentAndLosesOnlyItsDamagedBlock` on processes, `TestRepairLosesOnlyTheDamagedBlocksThatNoSourceHas` and `TestRepairReplacesADamagedSegmentFromAnySource`.

**Cost.** The command reads the whole archive. A segment whose block table is damaged, as by truncation, still counts as lost whole; its object stays.
