# The manual's continuation of an Arrow export reported a false loss

**Found by** an independent model tester of the core.

**Symptom.** After a lossless switch, the last cursor with the history of an earlier page got a lost range.

**Cause.** For one realm, a history names the event at the cursor. The manual gave the rule of the merged order for both.

**Fix.** The manual says to pass the row's history. Accepting any known history was rejected, because a mirror's cursor alone is ambiguous after both realms were restored.

**Test.** None, because the code is unchanged.

**Cost.** None.
