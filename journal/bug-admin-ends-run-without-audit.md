# An admin canceled a run without an audit record

**Found by** an independent model tester (fleet).

**Symptom.** A direct append of `RunCanceled` named no user anywhere.

**Cause.** The trail omitted every type of event that a worker appends.

**Fix.** It records an admin's append unless the checks of the worker role would allow it.

**Test.** `TestAdminThatWritesForTheRunOfAnotherUserIsAudited`.

**Cost.** A worker with an admin's credentials causes the same reads as any other.
