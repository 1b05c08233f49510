# A forwarded append was refused although the link was up

**Found by** an independent model tester.

**Symptom.** Just after a heal, a node answered `owner_unreachable` a few milliseconds after it had forwarded an append.

**Cause.** Several nodes dial at once, and all links but one close. An append tried only the links of one view.

**Fix.** If the link to the owner has closed before the append was sent, the node waits up to 200 ms for a view with another one.

**Test.** `TestAppendTakesTheLinkThatHasReplacedTheOneInItsView`.

**Cost.** The first refusals after a cut take up to 200 ms. An append for a third realm is not repeated when its link to the relay is replaced.
