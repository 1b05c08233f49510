# An overloaded node erased subscriptions

**Found by** an independent model tester (connectors).

**Symptom.** 38 of 100 gateways with a will never got a message again after a failover.

**Cause.** The will's record listed only the subscriptions that had been started.

**Fix.** The set has every subscription of the session from the CONNECT on, whether or not it runs.

**Test.** `TestSubscriptionsThatHaveNotStartedStayInTheSession`.

**Cost.** None.
