# The rebuild want of a run with a held input ignored cancels and the rebuild delay

**Found by** an independent model tester (builds).

**Symptom.** In a cut, no cancel or TTL ended a run that read a [held instance](held-instances.md). A partition with sources was rebuilt for each late event.

**Cause.** The want that repeats such a run once the successor arrives was an ordinary rebuild want. It kept the run alive, and counted as an explicit rebuild.

**Fix.** It names its run, and both end if no other want is left. While it waits for the input, it leaves a late event to the `rebuild_delay`.

A reviewer found that the want of a failed attempt kept the next one alive. It now ends with its attempt.

**Tests.** `TestLaterAttemptThatReadsAHeldInstanceEndsWithItsLastWant`, `TestRunThatReadsAHeldInstanceEndsWithItsLastWant` and `TestPartitionThatReadsAHeldInstanceKeepsItsRebuildDelay`.
