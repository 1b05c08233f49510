# An input with a variable such as {crop} was never fetched ahead

**Found by** an independent model tester (builds).

**Symptom.** The link was idle, yet the site could not build in the next cut.

**Cause.** Prefetching used the rule for grants, in which such a variable matches only the site's name.

**Fix.** Prefetching and deletion have their own rule: any value but the name of another of the job's realms. Exports still decide what is readable.

**Test.** `TestDeclaredInputHasAnyValueButTheNameOfAnotherSite`.

**Cost.** A site fetches and keeps every exported value, also those that it never reads.
