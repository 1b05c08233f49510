# A second `ReadPages` made a named consumer skip unacknowledged events

An independent model tester found it. An application failed at an event, called `ReadPages` again, failed there again and closed. The next run skipped 40 events.

**Cause.** Both calls added their pages to one tracker. An acknowledgement in the second call made all pages of the first count as processed.

**Fix.** Each call starts a tracker at the loaded token. The token of the last acknowledged event is kept, because its save may still be due and would otherwise have only a cursor.

**Not chosen:** resuming at the last acknowledged event, which would change the documented start.

**Test.** `TestRepeatedReadPagesSavesNoUnacknowledgedEvent` in `client` failed before. No cost.

## An acknowledgement that follows the next call

An independent model tester suspected a regression. If another goroutine acknowledged an event of the first call that the second had not delivered yet, the save had a cursor but no token,
so the next run could not check the histories of the other realms. The tracker of the earlier call that has delivered the highest cursor now answers for such an event.
`TestAcknowledgementFromAnEarlierReadPagesIsSavedWithItsToken` failed before. Cost: the memory of one more tracker.
