# A want for another realm overtook the requester's own taint

Found by an independent model tester. Headquarters was applying a taint with a deep cascade. A later want for a site's consumer was satisfied by the old run.

**Cause.** The want entered the outbox at once. The invalidation that the site needed was appended only when the cascade got there.

**Options.** Overruling the owner's answer would give one want two outcomes. Letting the scheduler send the want later needs a new event, and a leader of an earlier release would never send it.

**Fix.** The request waits until the clients' open taints are applied. After 5 s it gets `unavailable`, which clients retry. A repeated request is answered as before.

**Test.** `TestRequestForAnotherRealmDoesNotOvertakeAnOpenTaintOfAClient`.

**Cost.** Unrelated requests for other realms wait too, because the requester cannot know the inputs of an unbuilt partition there. A stuck taint refuses them until it is abandoned.

## Through a third realm

The same tester tainted `site-01/forecast` at headquarters, and then wanted `site-02/plan`, which reads it through `hq/report`. The second site answered with the old run, for as long as the first was cut off.

Waiting for every outgoing taint would let one cut-off site stop the requests for all others. So the request follows the partition's recorded or declared inputs in the mirrors,
and waits only if the lineage check blocks one. Taints for the want's own owner are left out, because that applies them first.

The first version checked only while a taint was open. Another independent model tester showed that an applied one still reaches through a cut-off realm.

**Tests.** `TestWantForAThirdRealmUsesNothingThatTheRequesterHasTainted` and `TestWantForAThirdRealmUsesNothingThatAnAppliedTaintReachesThroughACutOffRealm`.

**Cost.** Such a want is refused with `unavailable`, not kept pending, until the cut ends. Once a realm with remote inputs has had a taint, a want for another realm reads its lineage, up to 10,000 streams.
A backfill shares that limit among its partitions; it was first not checked at all, which the first test now covers. Larger lineage is not checked; its instances are rebuilt once the taint arrives.
