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

**A change of leader** forgot the bounds, as the same tester showed. A new scheduler now delays all imported wants of an origin whose catch-up is in progress. It stops that after 30 s without contact,
because it would otherwise hold an imported backfill for a whole cut.

**A stall that the link survives** has no handshake, so the want could arrive before the report of the origin's end. For a message older than 2 s, the bound now follows the reports for 3 s.
That is a margin and no proof: the link's protocol has no report that is known to follow the stall.
That first held a want through the next cut, if the origin had reported later events within the 3 s, as another independent model tester showed.
After 30 s without contact, the bound now returns to the end at the import (`TestWantThatHadItsWholeBacklogRunsDuringTheNextCut`).
That let a canceled want run if it overtook the report after a stall, and a cut then interrupted the catch-up. The bound now returns only after a new link or 30 s without contact, when the first report is current.
A first version took `connected` in the status for that. It passed its unit test and failed on real processes, because a stalled link also counts as not connected. The scheduler now compares the links' serials.

**A change of leader during a second cut** forgot the bound. An imported want or backfill now records the origin's end if the mirror has not reached it. An earlier release ignores the field.
An independent model tester showed that a restart of all nodes still ran the want. They kept the time of the last contact but not its end, which looked like a restore of the origin. Only a contact since the scheduler's start now lowers a bound.

**Still open.** An end that a later report has raised is not recorded, so a stall, a cut and a change of leader together still run the want (`TestKnownIssueCanceledWantGetsNoRunAfterAStallACutAndAChangeOfLeader`).

**Tests.** `TestCanceledRequestGetsNoRunAfterAChangeOfLeaderDuringASecondCut`, `TestCanceledWantGetsNoRunIfACutFollowsAStall`, `TestWantThatHadItsWholeBacklogAfterAShortCutRunsDuringTheNextOne`,
`TestCanceledWantGetsNoRunAfterAChangeOfLeaderDuringTheCatchUp`, `TestNewLeaderOfACutOffSiteDelaysNoImportedBackfill`, `TestCanceledWantGetsNoRunIfItOvertakesTheReportOfItsBacklog`,
`TestCanceledWantGetsNoRunIfItsCutHasInterruptedTheCatchUpOfAnother`, `TestCanceledWantGetsNoRunIfTheLinkHealsWithinAPoll`, `TestCanceledWantGetsNoRunAfterAnImportWithAnUnknownOutcome`,
`TestWantThatWasCanceledDuringACutGetsNoRunDuringTheCatchUp`, `TestWantThatAwaitsItsBacklogDelaysNoLaterTaint` and `TestCanceledWantGetsNoRunBehindPagesOfInvalidations`.

**Cost.** Wants wait for a catch-up, and until the next heal if that is interrupted. A want from a cut starts 3 s later. After a stall, it also waits for what the origin has appended in those 3 s. The wait ends if the origin is retired.

**A regression of the recorded bound**, found by an independent model tester: a new leader restored a bound that was long reached, and removed it only after reading the requester's mirror. An outage of the archive so stopped a running backfill.
If that read has never succeeded after 10 s, the leader now removes the bounds that the mirror has passed (`TestWantWhoseBacklogHasArrivedRunsWhileANewLeaderCannotReadItsMirror`). A cancel that was not imported before that outage then comes too late.
