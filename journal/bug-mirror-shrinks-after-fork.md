# A mirror answered without its shared events after a fork below its floor

**Found by** CI.

**Symptom.** After `fork resolve` at a site with retention, listings lacked streams and a stream gave `not_found`, until the mirror had received them again.

**Cause.** No node can copy a deleted prefix, so the mirror starts at position 1.

**Fix.** A client's linearizable stream read, listing or replay of that realm is `unavailable` until the mirror reaches the shared end. The merged order is not guarded, because a cut-off site's consumers of its own events would stop; there the shared events arrive again later.

**Test.** `TestMirrorThatRestartsBelowItsFloorIsUnavailableUntilItHasTheSharedEvents`.

**Cost.** Those reads wait for the uplink.
