# A backfill showed neither its failures nor a pending cancel

**Found by** an independent model tester (console).

**Symptom.** "3 failed" had no cause or link, and the cancel at a cut-off site left the page unchanged.

**Cause.** The view had only counts, and an undelivered backfill and its undelivered cancel had the same flag.

**Fix.** The view lists the latest failed wants with their messages. A pending cancel has a message.

**Test.** `TestBackfillShowsItsFailuresAndAPendingCancel`.

**Cost.** One more request per view of a backfill with failures.
