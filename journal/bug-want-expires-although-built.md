# A want expired although its partition was built in time

Found by an independent model tester. The success was proposed before the deadline and committed after the scheduler had read the partition.

**Cause.** The expiry had no condition on the partition's stream. **Fix.** It has one. **Cost.** One condition per expiry.

**Test.** `TestWantDoesNotExpireAfterASuccessThatOvertakesItsExpiry`.
