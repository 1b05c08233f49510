# Two nodes that did not reach each other moved a segment back and forth

An independent model tester gave the lead. Six partitions of two followers in the simulation showed at most four needless relocations. A test of the planners alone showed 117 moves of one segment in 90 s.

**Cause.** Each node decides alone which peer is lost. After 30 s, each of the two took over the other's place in the segment, if it ranked first as the replacement.

**Fix.** A peer that a majority of the members hears is not lost.

**Test.** `TestTwoNodesThatDoNotReachEachOtherMoveNoSegmentBackAndForth` failed before.

**Cost.** If that peer also has a stalled disk, the segments for which the separated node ranks first stay on it until either fault ends.
