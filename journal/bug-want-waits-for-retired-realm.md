# An open want kept waiting for a retired site

Found by an independent model tester. A report with the input `@site-*/forecast/{day}` was still pending 75 s after the retirement of the only site that it waited for.

**Cause.** The scheduler kept a partition's missing inputs until a job changed, although a realm pattern also depends on the mirrors.

**Fix.** A change of the mirrored or retired realms resolves every wanted partition again.

**Test.** `TestOpenWantStopsWaitingForARetiredRealm`. **Cost.** One evaluation of each wanted partition per such change.
