# A KurrentDB subscription cannot resume at a revision that a fork's archive also has

**Found by** an independent model tester, as a lead. It reproduces with the official Go client, and is open.

**Symptom.** After `fork resolve`, a subscriber that has read the new history is refused when it resumes at a revision that the abandoned history had too.

**Cause.** The node refuses a version without a history if an archive has it. The protocol has no room for a history.

**Why no fix.** The request equals that of a subscriber whose last event is in the archive. Accepting both would make that one skip events without an error.
Subscribing from the start works, as does `$all` with a filter, whose positions identify their history. The refusal ends once the subscriber is past the archive's last revision.

**Test.** `TestKnownIssueKurrentDBSubscriptionResumesAtARevisionOfBothHistoriesOfAFork` in `test/e2e`.
