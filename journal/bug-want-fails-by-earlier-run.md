# A want failed by a run from before its source event

Found by an independent model tester. A wrong reading was corrected during a job's last attempt. A want that followed the correction failed with that attempt.

**Cause.** The last failure ended every want of the partition.

**Fix.** For a job with `sources`, a want of a client or another realm that follows the start of that run stays open, and starts with the first attempt, as if it had come after the failure.
It does not depend on the stale mark, which can follow the failure.

**Test.** `TestWantDoesNotFailByARunThatPrecedesItsSourceEvent`.

**Cost.** Such a want repeats the attempts even if no event has arrived. A want for a consumer still fails with its input, and is requested again once that is rebuilt.

An independent model tester showed the same for a consumer of such a job. In a realm with sources, a later want now outlasts the last attempt of any job with inputs (`TestWantOfAConsumerDoesNotFailByARunThatPrecedesItsSourceEvent`).

A want that only waited for such a partition as its input still failed with it, as a third tester showed. In a realm with sources, the failure of an input now ends only the wants from before the start of the failed run.
A later want of a client or another realm requests the input again (`TestWantDoesNotFailByARunOfAnInputThatPrecedesItsSourceEvent`). The scheduler decides this, so the folded state does not change.
