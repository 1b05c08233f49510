# Relocations filled the disks of a majority

**Found by** an independent model tester of limits.

**Symptom.** With disks 80% full, one node that was away for 50 s made three others cross their reserve. Headquarters then refused every append, also after that node had returned.

**Cause.** The replacement of a lost node ignored free space, and nothing moved segments off a full node.

**Fix.** Nodes with at least half of the most free space rank first. Each keeps a quarter of the space that it had when the takeovers began, measured before every file, and then commits the part that it has copied. A node that is full for 30 s gives its segments away.
A margin of one more reserve was rejected, because small disks would never take a segment. Without finishing a started segment, two nodes near the limit of the rank would have taken turns without end.
The first version knew a started segment only by its mark, which the first segments of all mirrors share; an independent model tester noticed that.

**Test.** `TestSegmentOfALostNodeGoesToTheNodeWithSpace`, `TestTakeoverKeepsAQuarterOfTheSpaceAndCommitsWhatItHasCopied`, `TestSegmentLeavesADiskThatStaysFullForANodeWithSpace`.

**Cost.** A segment that fits nowhere keeps two copies. The leader can take segments of a lost node.
