# A new site waited forever for its first node

**Found by** an independent model tester (fleet, and operator for the lost answer).

**Symptom.** The first node never ran, or its admission was lost and repeated after another had enrolled. All nodes then waited for each other.

**Cause.** Each answer derived the first node from the current peers, and a waiting node never asked again.

**Fix.** The record names the node that bootstraps, and [replaces it](enrolled-fleet-life.md).

**Test.** `TestAnotherNodeBootstrapsOnlyOnceAllHaveLeftTheReplacedOne`, `TestFirstNodeOfARestoreKeepsItsPartAfterALostAnswerOrDisk`.

**Cost.** A waiting node calls headquarters every 10 s. A site that the previous release has left in this state needs `--restore`.
