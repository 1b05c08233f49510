# A relay's abandoned copy became the new history

**Found by** an independent model tester.

**Symptom.** A site mirrored another one directly and through headquarters, which had not seen that origin's restore. After `fork resolve`, a cut of the direct link let
headquarters supply the archived events as the new history, or stop the mirror with a second fork.

**Cause.** Without a working route, any copy was a source. The new history starts as a prefix of the archived one, so its chain hash accepts both.

**Fix.** A relay that has no route to a running origin, and whose latest history is in a local archive, is refused until the mirror has left the
archive. Afterwards the chain hash protects the mirror, so such a relay may supply events, but its conflict is no fork. Refusing it
for good was rejected: an origin whose disks were rolled back keeps its history ID, and its events must still cross relays that are never all connected.

**Test.** `TestRelayOfAnArchivedHistoryNeitherReplacesNorStopsTheMirror`, on real processes.

**Cost.** After such a rollback, the first new events need a working route.
