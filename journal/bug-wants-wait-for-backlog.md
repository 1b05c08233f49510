# A site built while cut off, and stopped during its catch-up

**Found by** an independent model tester (builds).

**Symptom.** After any taint, each client's want over hidden lineage waited until the backlog was uploaded. Reading the code showed the same after any late event.

**Cause.** The request is queued behind the backlog, and only a lost contact ended the wait.

**Fix.** The wait for the confirmation of a taint has the documented 5 s. A realm that has not received the log of 30 s ago counts as cut off for every such wait.

**Test.** `TestWantOverHiddenLineageDoesNotWaitForTheBacklogOfItsSite`.

**Cost.** Those wants are `unconfirmed` or `stale`, and their results are rebuilt later if necessary.
