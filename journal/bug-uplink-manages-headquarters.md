# An uplink to a site made that site the manager of headquarters

**Found by** an independent model tester (operator).

**Symptom.** After headquarters listed one site in `uplinks`, `user add` failed there, and nodes of that site could have signed users for it.

**Cause.** The default of `managed_by` was the only uplink.

**Fix.** That default does not apply to a realm with `enrollment`, whose sites name it as their manager.

**Test.** `TestUplinkDoesNotManageARealmThatEnrollsSites`.

**Cost.** A headquarters with neither `enrollment` nor `failover` looks like a site that relays, and still needs `managed_by`.
