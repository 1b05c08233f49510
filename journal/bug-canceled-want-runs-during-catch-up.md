# A want that was canceled during a cut ran during the catch-up

Found by an independent model tester. With 4 MB of other events between the want and its cancel, the site ran the job.

**Cause.** The scheduler acted on any prefix of the outbox. The same happened when the two were in different pages of the import.

**A first fix** stopped the import at the first want. An independent model tester showed that later answers and taints then waited for the whole backlog, and that pages of invalidations defeated it.

**Fix.** Every message is imported. A want is resolved once the mirror has reached the end that the origin had when the want arrived, and the messages up to there are imported.
The node with a new link tells its peers the origin's end at once.

**Two races remained**, found while looking for the cause of one failure of `TestLaggingNodeShipsNoWantWithoutItsCancel` under stress.
A poll reads the status before the outbox, so a link that healed between the two left the origin's end from before the cut. The next poll now supplies the end.
And a new epoch, which follows any append with an unknown outcome, forgot the wait. It now outlives the epoch.

**A second cut during the catch-up**, found by an independent model tester: a want of the second cut joined the wait of the first, and ran at that earlier end. Each import now has its own bound.

**Tests.** `TestCanceledWantGetsNoRunIfItsCutHasInterruptedTheCatchUpOfAnother`, `TestCanceledWantGetsNoRunIfTheLinkHealsWithinAPoll`, `TestCanceledWantGetsNoRunAfterAnImportWithAnUnknownOutcome`,
`TestWantThatWasCanceledDuringACutGetsNoRunDuringTheCatchUp`, `TestWantThatAwaitsItsBacklogDelaysNoLaterTaint` and `TestCanceledWantGetsNoRunBehindPagesOfInvalidations`.

**Cost.** Wants wait for a catch-up, and until the next heal if that is interrupted. A change of leader ends the wait.
