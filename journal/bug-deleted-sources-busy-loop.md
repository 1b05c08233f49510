# The search for late events looped on two deleted sources

**Found by** the build simulation, in 1 of 20,400 new seeds.

**Symptom.** After a restore, a site made 20,000 reads while nothing changed.

**Cause.** The result of one background read started a pass, which started the other source's. Only merged scans were exempt from such a pass.

**Fix.** So is any scan whose last page was read in the background.

**Test.** `TestSearchOfTwoDeletedSourcesBecomesIdle`.

**Cost.** Such a scan continues at the next poll.
