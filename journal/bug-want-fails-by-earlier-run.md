# A want failed by a run from before its source event

Found by an independent model tester. A wrong reading was corrected during a job's last attempt. A want that followed the correction failed with that attempt.

**Cause.** The last failure ended every want of the partition.

**Fix.** For a job with `sources`, a want of a client or another realm that follows the start of that run stays open, and starts with the first attempt, as if it had come after the failure.
It does not depend on the stale mark, which can follow the failure.

**Test.** `TestWantDoesNotFailByARunThatPrecedesItsSourceEvent`.

**Cost.** Such a want repeats the attempts even if no event has arrived. A want for a consumer still fails with its input, and is requested again once that is rebuilt.

An independent model tester showed the same for a consumer of such a job. In a realm with sources, a later want now outlasts the last attempt of any job with inputs (`TestWantOfAConsumerDoesNotFailByARunThatPrecedesItsSourceEvent`).
By reading, a want that only waits for such a partition as its input still fails with it.
