# A consumer stayed tainted if its input's realm did not mirror it

Found by an independent model tester. Its rebuild failed at once, because no request could reach the owner, which was rebuilding the input anyway.

**Cause.** That failure, unlike the failure of an input, was never repeated.

**Fix.** It names the awaited input, so the want is repeated once the mirror shows that as built.

**Test.** `TestConsumerIsRebuiltAlthoughItsInputsRealmDoesNotMirrorIt`. **Cost.** The first want still ends as `failed`. Needs format version 2.
