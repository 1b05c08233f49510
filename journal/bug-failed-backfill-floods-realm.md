# A failed backfill returned in the foreground, even after its cancel

**Found by** an independent model tester (builds).

**Symptom.** Once the shared input was repaired, every failed partition got a want at once, ahead of clients' wants. With 220,000 partitions the realm refused new wants.

**Cause.** The obligation to repeat a want kept nothing of that want.

**Fix.** It keeps the rank, the backfill and its `max_active`, and merges them if several wants have failed. A consumer passes its cause on to the failed inputs that it awaits, because a cancel would otherwise strand a client's want that shares one. A cancel ends the obligations of that backfill alone. Repetitions also wait at the limit of open wants.

**Test.** `TestRepeatedWantsKeepTheLimitAndRankOfTheirBackfill`, `TestCancelOfABackfillEndsTheRepetitionsThatOnlyItNeeds`.

**Cost.** A backfill repeats at most `max_active` partitions per poll. Inputs that another realm has failed are repeated there in the background, also after the cancel.
