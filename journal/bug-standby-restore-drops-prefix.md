# A restore from a standby omitted what headquarters had deleted

- **Found by** an independent model tester, on real processes.
- **Symptom.** Headquarters had retention and lost its disks together with its archive. The standby had every event. The restore
  succeeded, and reads below the last checkpoint got `events_deleted`.
- **Cause.** A backup of a mirror always started at the origin's latest checkpoint. That took the origin's deletion for proof that an archive still has the prefix.
- **Fix.** It starts there only if this realm has archived the prefix itself, or does not have it. Always sending the prefix was
  rejected: headquarters would send years of archived events to a site whose disk holds months.
- **Test.** `TestRestoreFromAStandbyHasTheEventsThatHeadquartersHadDeleted`, which fails without the fix. The tester's script passes.
- **Cost.** A restore from a standby transfers and stores the whole log, also if the archive is intact, until retention deletes it again.
- **Not covered.** If the archive and headquarters are both lost, the prefix that a site has deleted is gone. The tester saw that such a site then ships nothing more.

A tester then found that a standby with an archive of its own still omitted the prefix. Only a realm without an uplink omits it now, because only
realms that dial it can read its archive: `TestStandbyWithAnArchiveBacksUpWhatItsUplinkHasDeleted`.
