# A cut-off site's new leader needed a deleted source event

Found by an independent model tester. A source event was followed by 80 events of 0.5 MB, and retention deleted it. After a cut and a change of leader, no client's want with inputs was answered.

**Cause.** The search for late events recorded its position only every 256 positions, but retention counts bytes. The new scheduler read from the recorded position, and wants wait for that search.

**Fix.** After a source event, the position is recorded within 16 positions or 5 s. The time limit alone failed on real processes, where retention was faster.

**Rejected without being built.** Skipping the deleted range would satisfy wants from instances that miss a late event.

**Test.** `TestNewLeaderNeedsNoSourceEventThatWasExaminedLongAgo`. The test of repeated reads now expects none where it expected 120.

**Cost.** While source events arrive, one event per 5 s or per 16 positions, and at most one per poll. Retention still does not consult the position.

**A quiet realm.** A checkpoint examines at most 2,048 streams of a prefix, so with more, a replay from below the floor needs the uplink even if no source event is deleted.
`max_age` can delete past the recorded position if fewer than 256 events follow it. The position is now also recorded within 10 minutes of any event.
`TestNewLeaderOfAQuietRealmNeedsNoEventThatRetentionHasDeletedByAge` shows it with a store that refuses such a replay; it was not run on real processes.
