# A revoked site supplied events to a restore of headquarters

**Found by** the manual's known issues.

**Symptom.** A site whose revocation was in the backup linked during the restore, and its copy extended the restored log.

**Cause.** A node read the revocations in its log only after the bootstrap, and the search for later events precedes that.

**Fix.** The search first reads them from the staged log, and enforces them until it ends. They are not saved, so a canceled restore leaves none.
A dry run has no staged log. It therefore takes no directory records over its links either: a revoked node of headquarters could have signed a user, which the restored realm would have kept.

**Test.** `TestRestoreTakesNoEventsFromANodeThatItsBackupRevokes` and `TestStagedRevocationsEndWithTheRestoreAndAreNotSaved`. `TestRestoreAndRecoveryReadRevocationsThatRetentionHasDeleted` checks that the read blocks no restore.

**Cost.** The restore waits 15 s for a revoked site, as for any that is absent. A dry run can list its copy as `used`. Events are still unsigned, so a site that was never revoked is trusted.
