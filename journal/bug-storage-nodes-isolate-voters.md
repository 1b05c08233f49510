# Unreachable storage nodes made every voter count as isolated

**Found by** an independent model tester, by reading. A unit test reproduced it; it was not run on real processes.

**Symptom.** With half of the members down, all of them storage nodes, and no eligible node, as when all disks are below the reserve, headquarters accepted no link.

**Cause.** `IsIsolated` compared the counts of all members.

**Fix.** A node with the reports of a majority of the voters is not isolated.

**Test.** `TestUnreachableStorageNodesDoNotIsolateTheVoters` fails without the fix.
