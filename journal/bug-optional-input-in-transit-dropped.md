# An optional input in transit was dropped without a flag

**Found by** an independent model tester (builds).

**Symptom.** A model needed longer than `optional_after` to cross the link. The site replaced a good forecast by one without any model, although it held the previous one. No want had a flag.

**Cause.** An instance without its chunks counted as unbuilt. Only an unresponsive owner made a run read the held one.

**Fix.** After `optional_after`, such an instance counts as undelivered for that consumer, so the rule for [held instances](held-instances.md) applies. If none is held, the run omits the input, and its instance is `stale`.
Substituting the input only in the run was rejected on paper: the result would be due at once, and be rebuilt after each `optional_after`.

A reviewer found that each later want waited for `optional_after` again, because the deadline counted from the want that repeats the run. That want now stands for a wait that has ended.

**Tests.** `TestPartitionWaitsForAnOptionalInputInTransitOnce`, `TestOptionalInputInTransitLeavesTheHeldInstanceInUse` and `TestWantIsStaleWhileAnOmittedInputIsInTransit`.

**Cost.** Each poll examines the consumers of an input in transit.
