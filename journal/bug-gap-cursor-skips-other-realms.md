# Continuing after a gap skipped the events of other realms

**Found by** a model that read the manual.

**Symptom.** A merged replay that continued as the error said lost every realm's events up to the gap's end.

**Cause.** The error had only a cursor.

**Fix.** It also has a token whose point passes only the gap, and its message names that. `resume_after` stays for a gap in the merged order itself.

**Test.** `TestMergedReplayThatContinuesWithTheTokenOfAGapSkipsNoOtherRealm`.

**Cost.** None.
