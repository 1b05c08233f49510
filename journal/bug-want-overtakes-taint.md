# A want for another realm overtook the requester's own taint

Found by an independent model tester. Headquarters was applying a taint with a deep cascade. A later want for a site's consumer was satisfied by the old run.

**Cause.** The want entered the outbox at once. The invalidation that the site needed was appended only when the cascade got there.

**Options.** Overruling the owner's answer would give one want two outcomes. Letting the scheduler send the want later needs a new event, and a leader of an earlier release would never send it.

**Fix.** The request waits until the clients' open taints are applied. After 5 s it gets `unavailable`, which clients retry. A repeated request is answered as before.

**Test.** `TestRequestForAnotherRealmDoesNotOvertakeAnOpenTaintOfAClient`.

**Cost.** Unrelated requests for other realms wait too, because the requester cannot know the inputs of an unbuilt partition there. A stuck taint refuses them until it is abandoned.
