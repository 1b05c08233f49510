# A want that was canceled during a cut ran during the catch-up

Found by an independent model tester. With 4 MB of other events between the want and its cancel, the site ran the job.

**Cause.** The scheduler acted on any prefix of the outbox. The same happened when the two were in different pages of the import.

**A first fix** stopped the import at the first want. An independent model tester showed that later answers and taints then waited for the whole backlog, and that pages of invalidations defeated it.

**Fix.** Every message is imported. A want is resolved once the mirror has reached the end that the origin had when the want arrived, and the messages up to there are imported.
The node with a new link tells its peers the origin's end at once.

**Tests.** `TestWantThatWasCanceledDuringACutGetsNoRunDuringTheCatchUp`, `TestWantThatAwaitsItsBacklogDelaysNoLaterTaint` and `TestCanceledWantGetsNoRunBehindPagesOfInvalidations`.

**Cost.** Wants wait for a catch-up, and until the next heal if that is interrupted. A change of leader ends the wait.
