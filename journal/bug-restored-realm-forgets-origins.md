# A restored headquarters took its sites for unknown realms

Found by an independent model tester. After a restore without mirrors, open wants with an input at a site failed, and the example's
report was published without a site that was cut off.

**Cause.** Only the mirrors recorded which realms exist, so a site was unknown until it reconnected.

**Fix.** The build state has an import cursor for each origin. Each node declares those origins to its shipper, so they are listed as empty mirrors,
as configured uplinks are. The scheduler records retired realms in its own log, so that they do not return. A declared origin can be retired.

**Test.** `TestRestoredRealmWaitsForTheRealmsThatItMirrored`.

**Cost.** A want that needs a site that never returns waits until that site is retired. A realm without builds knows no origin. One that is restored from
a log of the previous release knows only the realms that have sent it a job, request, answer or taint.
