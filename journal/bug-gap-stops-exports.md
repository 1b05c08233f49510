# A gap stopped all exports to a new or restored site

**Found by** the manual's known issues.

**Symptom.** If a gap had one event of an exported stream, such a site got no exports. With three lost invalidations or messages, only a refill ended that, which may be impossible.
A job that was defined within a gap was never granted to an existing site.

**Cause.** A filtered copy accepts only the next version of a stream, so the sender refused to pass a lost one.

**Fix.** The backfill sends a [tombstone](tombstones-in-filtered-copies.md) for each lost version, and a read at the site fails there with `events_lost`. The grant of a job no longer needs its blocks, because the checkpoint keeps it whole.

**Tests.** `TestNewSiteBuildsAndGetsLaterEventsAfterAGapInItsExportsAndMessages` on processes, `TestGapsWithholdOnlyTheirOwnEventsFromASite`, and the others in `gap_rounds_test.go`, three of which were expected failures.

**Cost.** Format version 4 in both realms, and a direct link. Such a site gets all its exports by backfill, so headquarters appends a slot for each event and each lost version. Its jobs follow that backfill.
A replay by type of a filtered copy searches one more type, and a fetch of its stored blocks makes one index query.
