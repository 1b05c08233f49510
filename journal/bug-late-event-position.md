# A late event had two KurrentDB positions

**Found by.** An independent model tester.

**Symptom.** After an export was added, a stream read gave its earlier events lower positions than `$all` did, so a subscription from them
repeated those events.

**Cause.** The cursor was derived from the event's position at its origin, where the filtered copy has a placeholder. The merged order has
the event where it was sent again.

**Fix.** In a filtered copy, the stored position is looked up by stream and version.

**Test.** `TestLateEventOfAStreamReadGetsItsCursorInTheMergedOrder`.

**Cost.** One more lookup for each event of a KurrentDB stream read from a filtered copy; not measured.
