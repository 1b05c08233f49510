# A site's corrected clock error leaves scheduled partitions of headquarters tainted

Found by an independent model tester. Open.

A site whose clock is ahead builds partitions early. During a cut its clock is corrected, while the timely ticks of headquarters build consumers from the early instances in the mirror.
After the heal the cascade taints those consumers, and nothing wants them again.

**Cause.** The site's taint has `no_rebuild`, because its ticks fire again. The cascade inherits that, however late it arrives.

No fix was attempted. The tester's proposal is to want, after such a cascade, each tainted partition whose own tick has fired.
A want or backfill repairs them. `TestKnownIssueScheduledConsumerOfAnEarlyInstanceOfAnotherRealmIsRebuilt` shows it.
