# Cancel run ended a want that the console had not named

**Found by** an independent model tester (console).

**Symptom.** The run showed only a canceled want, and not the later one that it served.

**Cause.** The view had the wants from when the run was scheduled.

**Fix.** A live run shows the open wants of its partition, and its dialog lists them before it can be confirmed.

**Test.** `TestConfirmationsNameTheRunsAndWantsThatTheyEnd`.

**Cost.** One more request per view.
