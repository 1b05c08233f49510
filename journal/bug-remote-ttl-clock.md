# The TTL of a want for another realm used two clocks

Found by an independent model tester. A want with a TTL of 2 minutes expired at once at an owner whose clocks were 5 minutes ahead.
The tester's script steps the clocks, which the realm clock now holds, but realms that start with different clocks still showed it.

**Cause.** The owner added the TTL to the requester's commit time and compared that with its own clock.

**A first fix** counted the whole TTL from the import, and relied on a message of the requester. An independent model tester showed that expired wants then ran
if the requester had been down, or was a relayed realm of the previous release.

**Fix.** The owner again takes the age from the commit time, but at most from its last contact before the want. The requester also sends `WantDeadlinePassed`, for an owner whose clock is behind.

**Tests.** `TestTTLOfAWantForAnotherRealmCountsOnTheRequestersClock` and `TestWantExpiresWithoutADeadlineMessageIfItsRealmIsDown`.

**Cost.** One event type and message of format version 2. After a cut or a change of leader, an owner whose clock is ahead can still expire a want early, by at most that difference.
