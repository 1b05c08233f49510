# A planned switch did not carry a fork archive that the standby had missed

**Found by** an independent model tester of promotion. [Two earlier fixes](bug-planned-switch-claims-no-loss.md) only listed that archive, and refused.

**Symptom.** A site forked while the standby was cut off, or before it joined. After the switch, `site-01-fork-1` was unknown.

**Cause.** A link offered only the current history, so the standby skipped the archived one. By the time of the switch it cannot insert that before its successor.

**Still open.** `promote --planned` refuses, and `TestKnownIssuePlannedSwitchCarriesAForkArchiveThatTheStandbyHasMissed` shows it.

## Failed attempt: pass through the archive

Before each transfer of a site's log, the standby asked for the first fork archive that continued its copy, and appended that to its current mirror. It then met the fork and resolved it, as if it had been linked throughout.
That passed the finder's script. It was reverted, because an independent model tester showed five regressions, four of which come from serving a known archive as the current history:

- A demoted headquarters with retention answered linearizable reads from a history that was lost long before, and called valid tokens lost.
- The standby reported no lag while it had none of the site's current history.
- An unplanned promotion at that time made the lost history current, and the site stopped shipping.
- A returned headquarters archived one history twice, which renumbered the later archives.
- An unreadable archive stopped the mirror of that site.

A fix must copy the archive as a log of its own, beside the current mirror, and give it a place in the merged order.
