# An open want kept waiting for a retired site

Found by an independent model tester. A report with the input `@site-*/forecast/{day}` was still pending 75 s after the retirement of the only site that it waited for.

**Cause.** The scheduler kept a partition's missing inputs until a job changed, although a realm pattern also depends on the mirrors.

**Fix.** A change of the mirrored or retired realms resolves every wanted partition again.

**Test.** `TestOpenWantStopsWaitingForARetiredRealm`. **Cost.** One evaluation of each wanted partition per such change.

## Other waits

Another independent model tester found two more. Wants for a retired site's partitions could neither expire nor be canceled, because only the owner ends them.
And once a taint of headquarters reached an instance of that site, its consumers waited for the site to taint it, for good.

The scheduler now fails the wants for a retired realm without a link. When a lineage check stops at an instance of such a realm, it starts the cascade from that instance itself.
Treating the instance as valid was rejected: the report would keep the tainted data. Refusing such a realm in `CheckDelivery` was rejected too, because it would fail a consumer whose input is optional.

**Tests.** `TestWantsForARetiredRealmFail` and `TestConsumersOfAnInvalidInstanceOfARetiredRealmAreRebuiltWithoutIt`.

**Cost.** Each poll scans the open wants while a realm is retired. A taint that was sent before the retirement stays pending until an admin abandons it.
