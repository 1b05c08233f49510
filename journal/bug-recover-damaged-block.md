# One damaged block stopped the last survivor of a site

An independent model tester (operator tools) found it. Headquarters had the block, but `recover` and `backup --stale` failed with "still applying its WAL".

**Cause.** Only peers repaired the own log. An unconfirmed node has no link.

**Fix.** After two seconds without a peer, the node asks the archive and its links, and if it is unconfirmed dials its uplinks as a restore does. It compares the chain hashes at both ends of the range.

**Tests.** `TestSurvivorRepairsItsOwnLogFromAnotherRealm`.

`TestVerifyRepairsDamageAndFailsWhenNoPeerCan` now cuts its site off for the failure, and then requires the repair.

**Cost.** While such a block stalls the replay, the commands wait 20 s longer. If no source has it, they still fail, and name its positions.
