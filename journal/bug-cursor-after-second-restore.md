# An old cursor was accepted after a restore from a file and one from the mirror

- **Found by** an independent model tester, first in a random test of restores.
- **Symptom.** A reader skipped 21 of 110 events without an error, although neither restore had lost any.
- **Cause.** A node infers from the `RealmRestored` event whether the merged order of a backup still exists: if no mirrored event precedes
  the restore, the backup must have had none. It tested that by comparing the backup's length with the own log's. Since a restore
  adds later events from other realms, the own log can be the longer one, and the comparison accepted that too.
- **Rejected.** Voiding all earlier cursors at the second restore: the same boundaries determine the numbers of the current cursors, which the first release has handed out.
  Requiring equal lengths: a backup with as many mirrored events as the restore adds would pass.
- **Fix.** The event records `recovered_count`, so the comparison is exact. The first release added no events, so its restores need no such field.
- **Test.** `TestCursorOfAnExtendedBackupIsRefusedOnceARestoreHasLostTheMergedOrder`, which fails without the fix.
- **Cost.** One optional field in `RealmRestored`.
