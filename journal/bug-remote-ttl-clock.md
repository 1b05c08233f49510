# The TTL of a want for another realm used two clocks

Found by an independent model tester. A want with a TTL of 2 minutes expired at once at an owner whose clocks were 5 minutes ahead.
The tester's script steps the clocks, which the realm clock now holds, but realms that start with different clocks still showed it.

**Cause.** The owner added the TTL to the requester's commit time and compared that with its own clock.

**Fix.** The owner counts the TTL from the import. The requester sends `WantDeadlinePassed` when it ends on its own clock, so a want that is delivered late still expires without a run.

**Test.** `TestTTLOfAWantForAnotherRealmCountsOnTheRequestersClock`, with the owner ahead and behind.

**Cost.** One event type and message of format version 2. If the link is cut after the delivery, the want expires later by the time that the delivery took.
