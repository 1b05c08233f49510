# The repetitions of a failed backfill could not be canceled

**Found by** an independent model tester (builds).

**Symptom.** A shared input failed a backfill within a second. Its cancel had no effect, and all its partitions were built after the repair.

**Cause.** Only the seal of an open backfill canceled its repetitions.

**Fix.** The cancel of a failed backfill appends its ID to the stream of cancels, also in another realm. Its state stays `failed`.

**Test.** `TestCancelOfAFailedBackfillEndsItsRepetitions`.

**Open.** The owner of another realm's input repeats it without that limit or cancel. It would need the backfill's ID, and a cancel for every realm that any of its wants has reached, which nothing records.

**Discarded.** An open backfill and its repetitions each have `--max-active` wants. With one shared limit, a want that no worker accepts took a slot from the repetitions for good, which an existing test forbids.
