# An export of system streams revealed all streams

**Found by** the manual's known issues.

**Symptom.** With the rule `hq/$` or `hq/$checkpoint`, a site received the pages of checkpoints, which contain events of every stream.

**Cause.** A prefix was compared as text, and cannot express an exception.

**Fix.** A scope that covers the pages but not the realm has `omits_pages`. It is part of the stored selection, because every node and relay must compute the same copy, and part of the covered scope, so a later export of `hq/` sends the pages from the start.
Refusing such a rule would have kept a node with a valid configuration from starting.

**Test.** `TestPrefixOfSystemStreamsExportsNoCheckpointPages` and `TestCheckpointPagesAreOmittedFromTheFirstSelectionAfterAnUpgrade`.

**Cost.** It needs format version 4, also at a relay for such a site. Pages that a site has received stay there.
