# A want that was canceled during a cut ran during the catch-up

Found by an independent model tester. With 4 MB of other events between the want and its cancel, the site ran the job.

**Cause.** The scheduler acted on any prefix of the outbox. The same happened when the two were in different pages of the import.

**Fix.** A want is imported once the mirror has reached the end that the origin had when the want arrived, and is resolved once the messages that were
in the mirror with it are imported. The node with a new link tells its peers the origin's end at once, instead of at the next sample.

**Tests.** `TestWantThatWasCanceledDuringACutGetsNoRunDuringTheCatchUp` and `TestUnneededWantsForInputsOfACutOffRealmEnd`.

**Cost.** Requests wait for a catch-up, and until the next heal if that is interrupted. From a busy origin they can wait for one more poll of 250 ms.
