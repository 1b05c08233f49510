# The token of `replay --until` skipped later events

**Found by** an independent model tester of the core.

**Symptom.** A periodic export with an age as `--until` exported 0 of 30 events, with exit status 0.

**Cause.** The token's cursor passes every event that the filter omits, and an age is another filter at each run.

**Fix.** The command prints a token with only the received events. Commit times rise within an origin, so those points precede every omitted event.

**Test.** `TestTokenOfAReplayWithUntilPassesNoLaterEvent`.

**Cost.** The next run examines the events after each point again. A priority replay with `--until` prints no token.
