# A site's corrected clock error leaves scheduled partitions of headquarters tainted

Found by an independent model tester.

A site whose clock is ahead builds partitions early. During a cut its clock is corrected, while the timely ticks of headquarters build consumers from the early instances in the mirror.
After the heal the cascade taints those consumers, and nothing wants them again.

**Cause.** The site's taint has `no_rebuild`, because its ticks fire again. The cascade inherits that, however late it arrives.

**Fix.** When such a cascade taints a partition, it searches its last 32 records for a run that served the want of a tick. If that tick has passed, the same append creates a want.
Dropping `no_rebuild` was rejected, because consumers whose ticks are not due would build the inputs early again.

**Test.** `TestScheduledConsumerOfAnEarlyInstanceOfAnotherRealmIsRebuilt`.

**A tick without a run.** A tick that found its partition built or building for another want is in no run, so that partition stayed tainted.
The cascade now also expands the job's ticks that have fired since the partition's oldest examined record, up to 20,000 names, and needs no read for that.
Test: `TestConsumerOfAnEarlyInstanceThatWasBuiltBeforeItsTickIsRebuilt`. A tick that `catch_up` has skipped counts too, which costs one rebuild.
