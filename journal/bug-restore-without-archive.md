# A restore on nodes without the archive lost the archived events

An independent model tester (operator tools) found it. It kept 10 of 100 archived events and did not mention the archive. The archive of another fleet had the same effect.

**Cause.** `listRestoreSources` returned before it asked whether the backup records an archive, and counted the points of other fleets as found.

**Fix.** Both cases are refused with `--ignore-archive`.

**Tests.** `TestRestoreRefusesNodesWithoutTheArchiveOfTheBackup`.

**Cost.** A rehearsal on nodes without `archive` needs that flag.
