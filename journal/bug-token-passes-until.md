# The token of `replay --until` skipped later events

**Found by** an independent model tester of the core.

**Symptom.** A periodic export with an age as `--until` exported 0 of 30 events, with exit status 0.

**Cause.** The token's cursor passes every event that the filter omits, and an age is another filter at each run.

**Fix.** The command finds the first omitted event, and puts the token's cursor before it. Commit times rise within an origin, so the points precede every omitted event.
The first fix dropped the cursor. A tester showed that a rare filter then needed deleted events at a cut-off site.

A second tester showed that times do not rise in a filtered copy after an added export: 5 of 10 events were never printed. No point can then separate printed from omitted events,
so the token becomes a bare cursor with the printed ranges, which the command skips. Refusing such a token would have stopped paging with a fixed bound, and rewinding alone would have repeated events.
A third tester showed that such a token hid the loss of the printed events. Each range now has the token at its end, which the command checks with each page.

**Tests.** `TestTokenOfAReplayWithUntilPassesNoLaterEvent`, `TestReplaysWithRisingUntilPrintEachEventOfALateExportOnce`, `TestTokenWithPrintedRangesReportsTheirLoss`.

**Cost.** One more read, or three for a filtered copy. Only the command accepts a token with ranges. A priority replay with `--until` prints no token.
