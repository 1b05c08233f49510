# Stalled subscribers delayed small reads

**Found by.** An independent model tester.

**Symptom.** With 2,000 stalled subscribers of a 1 MB event, a read of one small event took 15 s.

**Cause.** Every read reserved its largest possible page in one queue, which advanced only by evictions.

**Tried.** Measuring the overdraft as the excess of the whole class left the read at 18 s. Encoded pages can exceed their reservations, so
small pages are counted by themselves.

**Fix.** A read that would wait first tries whether its page is below 1/32 of an unused overdraft, which is at most 512 KiB. If so, it is
served from that. Otherwise the page is dropped and the read waits.

**Test.** `TestSmallPageDoesNotWaitBehindStalledReaders`.

**Cost.** While memory is scarce, the start of a large page is read twice.

## Large pages

A single read now keeps its trial page, which ends after about 512 KiB or one large event, while such pages have less than a quarter of the overdraft, and a quarter stays unused.
The first version counted the small pages of stalled subscribers against that quarter, as a tester showed. A separate reserve broke the test of the bound on memory, which is unchanged. `TestSingleReadOfALargePageDoesNotWaitBehindStalledReaders` failed before.

Still open for the pages of a subscription, which include KurrentDB reads, and for single reads beyond those limits. A subscriber that will stall looks like any other until its page is built,
so a few thousand would take any reserve. `TestKnownIssueLargePageOfASubscriptionWaitsBehindStalledReaders` shows it.
