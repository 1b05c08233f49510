# A step back of the clock delayed a cut-off site's wants

**Found by** the build oracle, in one of 3,000 new seeds with a cut.

**Symptom.** A want stayed open for minutes, although the site held every input.

**Cause.** The time of a partition's next poll is a reading of the realm clock. A step back moved the deadlines of wants, but not those times.

**Fix.** After a step back the scheduler examines every partition with a want again.

**Test.** Seed 9300761 in `TestCutOffSiteSeedsThatHaveFailed`. It was not reproduced on real processes.
