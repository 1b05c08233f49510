# A backfill for a retired site never ended

Found by an independent model tester. The site's wants failed at `retire`, but a backfill stayed `pending`, also after a cancel.

**Cause.** Only the owner ends a backfill, and the requester's state does not have it.

**Fix.** When a realm is closed, and after each change of leader while one is, the scheduler lists the backfills, 64 per poll. It fails those that the closed owner has not ended, and sends a cancel in case it returns.

**Test.** `TestBackfillsForARetiredRealmFail`.

**Cost.** After `--undo`, such a backfill shows the owner's outcome instead, which is `canceled` unless it had finished.
