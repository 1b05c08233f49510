# A lagging node shipped a want without its cancel

Found by an independent model tester. After a cut, a site ran 3 of 12 wants that had been canceled, because the link landed on a node that had not applied the cancel.

**Cause.** A node accepted a link, and advertised its own end of the log, without knowing that it was current.

**Fix.** A node admits a link only after a read barrier, and one with a quorum waits up to 2 s for a barrier before it uses a link that it has dialed.

**Test.** `TestLaggingNodeShipsNoWantWithoutItsCancel` in `test/e2e`. It cannot select the node that the site dials, so it lags each follower in turn.

It failed once under stress, and its output was not kept. 66 further runs on one core passed, 20 of them beside four busy loops, so the cause is unconfirmed.
Reading found [two races with that effect](bug-canceled-want-runs-during-catch-up.md), which are fixed.

**Cost.** One round trip within the realm per new link, and up to 2 s when the site dials a lagging node. A cancel while the link is up can still arrive after the run has started.
