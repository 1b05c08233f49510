# The TTL of a want for another realm used two clocks

Found by an independent model tester. A want with a TTL of 2 minutes expired at once at an owner whose clocks were 5 minutes ahead.
The tester's script steps the clocks, which the realm clock now holds, but realms that start with different clocks still showed it.

**Cause.** The owner added the TTL to the requester's commit time and compared that with its own clock.

**A first fix** counted the whole TTL from the import, and relied on a message of the requester. An independent model tester showed that expired wants then ran
if the requester had been down, or was a relayed realm of the previous release.

**Fix.** The owner again takes the age from the commit time, but at most from its last contact before the want. The requester also sends `WantDeadlinePassed`, for an owner whose clock is behind.

**After a cut**, that last contact is as old as the cut, so a want from its end still expired at once. The event that follows a contact was committed after it,
which gives a lower bound of the difference of the clocks. The owner now takes the best bound from two contacts: the last before the want, and the last that an
event followed while the link was up. A lower bound never makes a want younger than it is, so the first fix's fault cannot return.
An upper bound, from the time at which an event arrived, was rejected for that reason.

**Still open.** If the owner's leader has seen no event of the requester since it took over, and the want is the first of the cut, no event relates the clocks:
`TestKnownIssueFirstEventOfARealmKeepsItsTTLAfterACutAtAnOwnerWhoseClockIsAhead`. Links exchange clock readings, but a reading reaches the leader only
while its own clock is in doubt, can arrive after the want, and does not exist for a relayed realm. Using them needs a new field in the contacts that nodes share.
A message that the requester sends after the heal was examined and not built: it waits behind the backlog, while the want needs its deadline at the import.

**Tests.** `TestWantKeepsItsTTLAfterACutAtAnOwnerWhoseClockIsAhead`, `TestOwnerWhoseClockIsAheadExpiresExactlyTheWantsWhoseTTLEndedDuringACut`,
`TestTTLOfAWantForAnotherRealmCountsOnTheRequestersClock` and `TestWantExpiresWithoutADeadlineMessageIfItsRealmIsDown`.

**Cost.** One event type and message of format version 2. Up to two reads for a want that seems older than a second, and one for each poll in which a filtered mirror has grown.

**A step back of the owner's clock** delayed the expiry by the size of that step, even after the requester's `WantDeadlinePassed`. This was a lead of an independent model tester.
That message now ends the want by itself (`TestWantOfAnotherRealmExpiresInTimeAfterAStepBackOfItsOwner`).
