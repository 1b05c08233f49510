# After another `init`, revoking the lost node cut off every enrolled site

**Found by** an independent model tester (operator).

**Symptom.** Headquarters refused each link and renewal, so no machine could restore its record.

**Cause.** The [check of keys](bug-stolen-intermediate-links.md) allowed for lost records after a restore or promotion, but took the first history for complete.

**Fix.** An intermediate that precedes the first event of the realm may have lost records too.

**Test.** `TestRevokedIssuerThatPrecedesAnotherInitNeedsNoRecord` and `TestSiteShipsAndRenewsAfterAnotherInitOfARevokedHeadquarters`.

**Cost.** That also exempts an intermediate that was delegated right after `init` by a CA whose clock was behind.
