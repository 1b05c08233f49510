# A repair ignored the segments of a copy from before a restore

It was a known issue. If such a copy became the archive and ended before the nodes' events, its segments were declared lost.

**Cause.** No chain hash connects them with later events, and the repair trusted only the directory of the running history.

**Fix.** It also trusts an earlier history as far as the restores have kept its log: by the lineage for the own log, and by the kept part of the merged order for a mirror.

**Tests.** `TestRepairKeepsTheSegmentsOfAnEarlierCopy` and `TestRepairKeepsTheSegmentsOfAMirrorInACopyFromBeforeARestore`.

The merged order has [its own entry](bug-repair-drops-merge-segments.md).
