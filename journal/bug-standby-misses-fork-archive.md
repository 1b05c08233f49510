# A planned switch did not carry a fork archive that the standby had missed

**Found by** an independent model tester of promotion. [Two earlier fixes](bug-planned-switch-claims-no-loss.md) only listed that archive, and refused.

**Symptom.** A site forked while the standby was cut off, or before it joined. After the switch, `site-01-fork-1` was unknown.

**Cause.** A link offered only the current history, so the standby skipped the archived one. By the time of the switch it cannot insert that before its successor.

**Fix.** The standby never skips it. Before each transfer of a site's log, it asks for the first fork archive that continues its copy, and appends that to its current mirror.
Once that has its watermark, it meets the fork and resolves it, as if it had been linked throughout. So no history is renumbered, and an unplanned promotion keeps the archive too.

**Tests.** `TestPlannedSwitchKeepsTheForkArchivesThatArosePastACutStandby` on processes, and `TestStandbyIsOfferedOnlyAForkArchiveThatContinuesItsCopy`.

**Cost.** Format version 4. One more round trip starts each transfer of a mirror to a standby. While it copies an archive, it serves that history as the current one, like a standby that lags.

**Still open.** A standby that has passed the fork under an earlier release still lacks the archive, as does one whose next archive has a gap or does not continue its copy. The switch lists those.
`TestKnownIssuePlannedSwitchCarriesAForkArchiveThatTheStandbyHasPassed` shows it.
