# A stalled archive stopped all builds of a new leader

Found by an independent model tester. Headquarters had deleted the start of a mirror, and the object store accepted requests without answering. After a restart, even a local job without inputs got no run.

**Cause.** Each poll reads every mirror, which needs its lineage from the archive after a restart. That read ignores the scheduler's deadline of 250 ms, and held the round and the lock of the fold for 10 s per mirror.

**Fix.** The scheduler runs such a read on another goroutine and leaves it after 300 ms. Until it returns, reads of that stream fail at once. Further stalls in the same round get 10 ms each.

**Two versions failed.** The first discarded every late result, so a read that always takes a second was never used. A stream whose late read had an answer is now awaited.
The second guarded every read, which raised the CPU time of three tests that mostly poll from 15.9 to 23.3 s (one run each). The guard is now active only for 30 s after a scheduler's start or a stall.

**Tests.** `TestReadsThatIgnoreTheirDeadlineStopNoOtherBuild` and `TestStepWhoseReadsAreAlwaysSlowSucceeds`.

**Cost.** A stall that begins later blocks the scheduler once, for up to 10 s. The requests and partitions of a site whose lineage is only in the archive wait until that answers, as in a cut.

**The answer to a want.** A want with such an input was stored at once, but its answer read the input, and was `outcome_unknown` after more than 10 s.
That read decides only between `pending` and `waiting`, so the answer now waits 2 s for it and then says `pending` (`TestWantIsAcknowledgedWhileReadsOfItsInputStall`).
A later `want get`, and a want for a partition of that site itself, still need the archive.
