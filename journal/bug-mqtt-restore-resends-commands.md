# A restore of a site sent every old command again

**Found by** an independent model tester (connectors).

**Symptom.** A session on a filtered copy got all 50 commands from before its subscription.

**Cause.** The refusal of its token named a lost range from position 1, which means "unknown". A subscription without a delivery had a second cause: its token had only a cursor, which the restore invalidates without an error.

**Fix.** The replay continues after the token's position once the origin's history confirms it. A new subscription's token has its starting position.

**Test.** `TestSessionsOfARestoredSiteRepeatNoCommand`.

**Cost.** A second read per SUBSCRIBE. A subscription of an earlier release that has never had a delivery keeps its old token.
