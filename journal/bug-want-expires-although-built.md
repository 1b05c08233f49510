# A want expired although its partition was built in time

Found by an independent model tester. The success was proposed before the deadline and committed after the scheduler had read the partition.

**Cause.** The expiry had no condition on the partition's stream. **Fix.** It has one. **Cost.** One condition per expiry.

**Test.** `TestWantDoesNotExpireAfterASuccessThatOvertakesItsExpiry`.

**After a step back of the clock**, an instance from before it has a commit time that is still ahead, so a want that was examined after its deadline expired. This was a lead of an independent model tester.
Such an instance now counts as built in time if it precedes the want in the log (`TestLateWantIsSatisfiedByAnInstanceThatWasBuiltWhileTheClockWasAhead`).
