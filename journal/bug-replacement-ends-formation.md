# Replacing a node let a new site accept appends too early

**Found by** an independent model tester (operator).

**Symptom.** Three of five invited nodes had joined, and one was replaced. Two nodes then acknowledged the first append.

**Cause.** The old and the new node were voters for a moment, and a node that has once counted enough voters never counts again.

**Fix.** While a realm awaits nodes, a replacement removes the old node before it adds itself, and never counts it.

**Test.** `TestReplacedNodeDoesNotCountTowardTheFirstAppend` and `TestNodeDoesNotCountTheVoterThatItReplaces`.

**Cost.** If the other voters have no majority without the old node, the order stays as it was, and they can count both.
