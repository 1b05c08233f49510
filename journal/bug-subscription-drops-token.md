# A reconnect dropped the points of a token

**Found by** an independent model tester of scale.

**Symptom.** A subscription that began at a token of another merged order repeated 1,000 events after a reconnect. Continuing an Arrow export at its last cursor did the same.

**Cause.** `Last-Event-ID` has only a cursor, and it replaced the token of the URL.

**Fix.** The cursor and the token's points form a compact token. Putting the points into each event's id was rejected: that is 20 bytes per origin and event.

**Test.** `TestResumptionAtACursorKeepsTheLaterPointsOfItsToken`.

**Cost.** None measured.
