# A full node returned events beyond the `mirror.position` of the same answer

**Found by** an independent model tester.

**Symptom.** At a node below its disk reserve, a page with an event at position 21 had `mirror.position` 1.

**Cause.** Such a node reads a mirror through its peers, but `describeMirror` reported the end of the local copy.

**Fix.** The position of a page or replay plan is at least that of its events. At a full node it can still be below the peers' end, which only understates how current the page is.

**Test.** `TestMirrorPositionCoversTheEventsOfItsPage` fails without the fix.

**Cost.** One more pass over the events of a page.
