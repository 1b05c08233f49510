# A repeated `Acknowledge` passed unprocessed events of a group

An independent model tester found it. A member acknowledged its last processed event from a ticker. After it had taken over a dead member's shards and crashed, 28 of 41 events were never processed.

**Cause.** An acknowledgement was compared only with the cursors of the current session. The old event lay between those of the new shards.

**Fix.** The member keeps its last acknowledgement across sessions, and ignores a repetition.

After a reset or an eviction that event can be delivered again, and the two calls are then equal. Ignoring both would block the member if the event ends its last page.
So the member splits the page, and delivers that event only if it has no predecessor or another acknowledgement has come. A repetition can then cover that one event, which the application has processed before.

**Tests.** `TestRepeatedAcknowledgePassesNoEventOfShardsThatWereTakenOver` and `TestRepeatedAcknowledgePassesNoEventThatPrecedesItsRedelivery` failed before.

**Cost.** One wait for an acknowledgement, only at such a redelivery.

**Related, unchanged.** A second `ReadPages` of a member waits until the pages of the first are acknowledged. Abandoning them would release shards whose events another goroutine may still be processing,
and its late acknowledgements could pass events of other shards. The manual says to close and join again.
