# A subscription skipped events that were readable

**Found by** an independent model tester (connectors).

**Symptom.** While the link was busy, 8 of 16 subscriptions skipped a deleted command for good. Other skips left only a line in a node's log.

**Cause.** Any error about deleted events moved the replay to the first local position. For a mirror that position was never found, so the subscription stopped instead.

**Fix.** It skips only after the origin has refused the events for good, and after an append to `mqtt/session/skipped`. Idle subscriptions save their position after each deletion, so that they need no uplink later.

**Test.** `TestSubscriptionResumesAtTheFirstReadableEvent`, `TestSessionsOutlastRetentionAtACutOffSite`, `TestSubscriptionSkipsDeletedEventsOfAFilteredCopyWithARecord`.

**Cost.** At a cut-off site, a subscription that was offline for longer than the retention gets no newer event until the cut ends, if its streams have deleted events.
