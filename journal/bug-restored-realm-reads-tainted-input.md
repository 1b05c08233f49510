# A restored realm built from an instance that it knew as tainted

Found by an independent model tester, at a site and at headquarters. After a restore without mirrors, a run read the old instance
while the origin's log was copied again. Its output stayed `built` afterwards.

**Cause.** The restored log had the import cursor past the taint, so the taint was never imported again. The scheduler noticed
that the mirror was behind the cursor, but only switched to a linearizable read, which was as old.

**Fix.** While the mirror lacks the cursor's event, and shows no later history that has lost it, its partitions count as unbuilt.
Returning `unavailable` was rejected, because optional inputs would then never be omitted.
The first version dropped the linearizable read; by reading, a new leader with a lagging copy would then have waited for a cut-off owner.

**Tests.** `TestRestoredRealmReadsNoInstanceWhoseTaintItHasImported`, and `TestRealmReadsAnOriginThatHasLostItsInvalidations` for the opposite case.

**Cost.** Builds that read that origin wait until its mirror has reached the last imported taint.
