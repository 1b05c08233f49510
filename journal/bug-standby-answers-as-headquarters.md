# A standby answered the clients of headquarters

**Found by** an independent model tester of recorded histories and one of promotion.

**Symptom.** After a planned switch, the old address acknowledged KurrentDB appends that no promotion keeps. A merged cursor skipped 10 of 60 events there, and a Kafka offset named another event.

**Cause.** Those names and numbers are relative to the node's realm, which the demotion changes.

**Fix.** A standby refuses KurrentDB, consumer state and changes to builds, and closes its Kafka port. Its merged cursors have an offset from its realm ID, which also covers a new standby at an old address.

**The first fix was incomplete,** as an independent model tester showed. A status call before `init` cached the cursors without the offset, so the nodes of a new standby disagreed after a restart.

**Tests.** `TestStandbyThatIsReadBeforeItsInitStillHasItsOwnCursors`, `TestOldHeadquartersRefusesTheClientsThatStayAtItsAddress`, `TestStandbyAndPrimaryRefuseEachOthersMergedCursors` and `TestOneFileConfiguresBothRoles`.

**Cost.** Those clients cannot read from a standby. Its earlier merged cursors are refused once.
