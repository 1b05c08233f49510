# The token of `replay --until` skipped later events

**Found by** an independent model tester of the core.

**Symptom.** A periodic export with an age as `--until` exported 0 of 30 events, with exit status 0.

**Cause.** The token's cursor passes every event that the filter omits, and an age is another filter at each run.

**Fix.** The command finds the first omitted event, and puts the token's cursor before it. Commit times rise within an origin, so the points precede every omitted event.
The first fix dropped the cursor. A tester showed that a rare filter then needed deleted events at a cut-off site.

**Test.** `TestTokenOfAReplayWithUntilPassesNoLaterEvent`.

**Cost.** One more read. A priority replay with `--until` prints no token.
