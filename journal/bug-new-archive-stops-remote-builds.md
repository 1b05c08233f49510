# After a new archive, builds between headquarters and a site stopped

**Found by** an independent model tester.

**Symptom.** Headquarters had deleted part of a site's mirror, lost its archive, started a new one and restarted. Wants for new partitions across the two realms then failed or stayed `pending`.
[The fix for stream reads](bug-new-archive-hides-new-streams.md) repaired only a want of headquarters for a site's partition.

**Cause.** The stream of a new partition or want has no event yet. Its head lookup reaches the lost prefix, which might have one, so it is `unavailable`. So were the site's `$realm` stream and the events that the import cursors name.

**Fix.** The store still refuses those reads, because an empty answer could be wrong. But it now says that the events were lost, which an outage does not, and does not retry them.
The scheduler imports the messages after its cursor, counts such a request as not delivered, and such a partition as a missing input, for which it asks the owner.
If the owner answers with an instance from the lost prefix, the want fails and names the remedy, a taint. Otherwise the two realms would exchange wants without end.

**Tests.** `TestBuildsContinueAfterTheLostPrefixOfAMirror`, `TestAuditOfARestoredSiteSkipsTheLostPrefixOfItsMirror` and `TestOnlyANewArchiveReportsAStreamWithoutLocalEventsAsLost`. The tester's script passes on real processes.

**Cost.** Copied-back objects are noticed up to 10 s later. A message or invalidation that was lost before its import is missed, or stops that site's imports if a later one exists.
The lost job catalog of a trusted realm also stops them, until it applies a job.

**The first fix was incomplete**, as another independent model tester showed.

- It worked only if all of `hq/` was exported. A new leader's export planner searches each mirror from its start, so it failed for ever and granted nothing.
  It now bisects for the end of the lost events and continues there; an outage still stops it. A backfill of exports does not skip, because it would omit granted streams.
  Test: `TestExportPlannerSkipsThePrefixOfAMirrorOnlyIfItIsLost`.
- An applied taint turned back to `pending`, and an open backfill never ended, because a lost first event counted as not delivered. The owner's last event now decides.
  Without one, a taint that the realm has seen end is `unavailable`. Test: `TestRequestInTheLostPrefixOfAMirrorIsNotShownAsUndelivered`.
- A backfill whose events were all lost showed as `pending` for ever, because its requester records no end, and lists silently omitted such a taint.
  The backfill is now `unavailable` once the owner's inbox shows the import of a later message, and can still be canceled. Lists show both without a state, and fail for any other lost item.
  Tests: `TestBackfillWhoseEventsAreLostIsNotShownAsUndelivered` and `TestListHasATaintWhoseOutcomeIsLost`.
  Still open: until the site imports a later request, no readable event tells a lost backfill from an undelivered one (`TestKnownIssueBackfillWhoseEventsAreLostIsNotPendingBeforeTheNextRequest`).
  Deciding by its age and the contact was rejected: after a cut, a backfill can wait behind days of backlog on a link that is up.
- One want of a filtered site for a partition in the lost events of headquarters blocked all later requests of that site: its grant started a backfill that could not end.
  The planner now grants no stream whose first event is lost, and the scheduler refuses that want. It learns this from the planner's memory, because its own read could stall on the archive.
  Test: `TestWantForAPartitionWithLostEventsIsRefusedAndDelaysNoOtherGrant`. A backfill that was granted before the loss was noticed still waits for the old objects.

**The first fix also omitted optional inputs**, as a third independent model tester showed: a lost record counted as missing, so a rebuild replaced a complete instance by a partial one.
Such an input now counts as required if its owner reports an instance, or has not answered and the consumer's last instance used it. Otherwise the consumer waits at least 10 s for the owner.
Waiting without a limit was rejected: a lost record looks like one that never existed, so a cut would stop new partitions. Test: `TestOptionalInputInTheLostPrefixOfAMirrorIsNotOmitted`.

**A consumer that was first built while the owner did not answer** omitted the input and stayed in use, because only a readable record ended its watch.
The scheduler now records the owner's later answer in `scheduler/lost/DIGEST`. That makes the consumer stale, and its rebuild treats the input as required, as if the owner had answered in time.
Only an answer after the run's start counts; otherwise a retired owner would cause rebuilds without end. Tainting the input automatically was rejected, because it rebuilds the site's own consumers.
The second test found a hang: a consumer never requested an input of a realm without a link whose declaration of mirrors was lost.
Tests: `TestInstanceThatOmittedALostInputDuringACutIsNotUsedAfterIt` and `TestLostInputOfARetiredRealmIsOmittedOnce`. Cost: such a consumer is unavailable until its input is tainted.
