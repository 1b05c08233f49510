# At 100,000 stale partitions, a want was answered from old data

Found by an independent model tester, by reading. Reproduced in virtual time with marks added to the leader's state, not on real processes.

**Cause.** The search for late events stops while the set of stale partitions is full, and wants then did not wait for it.
At 100,000 open wants no rebuild started. That gave no wrong answer by itself, but a want that awaited a rebuild stayed pending, for ever if all of them did.

**Fix.** While the set is full, a want waits if its lineage has a job with `sources`, and rebuilds start without their delay, up to 300,000 open wants.
Clients stop at 200,000, so waiting wants cannot block what they wait for. A rebuild that a want awaits ignores the count of open wants.

**Rejected.** Letting the search exceed the limit for a waiting want: one event of a source that concerns every partition would make the state unbounded.

**Tests.** `TestWantReflectsALateEventAtTheLimitOfStalePartitions` and `TestRebuildThatAWantAwaitsStartsAtTheOpenWantLimit`; both fail without the fix.

**Cost.** Such a want waits until the excess has been handed to rebuilds, or until the uplink returns if all 100,000 have deleted sources. One with a `ttl` can expire instead.
