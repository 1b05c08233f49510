# A cut-off site ignored an input that had arrived

**Found by** an independent model tester (builds).

**Symptom.** The model arrived during a short contact, while the request for it was in the site's backlog. No forecast was built in the next cut.

**Cause.** A remote input was not evaluated while its want was open, so only the owner's answer ended the wait.

**Fix.** An input whose request has not been delivered within 5 s, or whose owner is unresponsive, is evaluated every 2 s.

**Test.** `TestSiteBuildsFromAnInputThatArrivesBeforeTheAnswerToItsRequest`.

**Cost.** One evaluation per poll. The interval grows by 1 ms per waiting partition, which bounds the total.
