# A priority replay reported a loss that had not happened

**Found by** an independent model tester of limits.

**Symptom.** A stale read on a lagging node refused a valid token with a lost range from position 1.

**Cause.** The token's point named a reserved event that the page had omitted. No chain has such an event.

**Fix.** The point stays at the last event that the reader received.

**Test.** `TestPriorityTokenAfterAReservedEventResumesOnALaggingNode`.

**Cost.** None measured.
