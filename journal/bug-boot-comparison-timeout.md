# A booting node served without its comparison after 1 s

**Found by** an [intermittent test](intermittent-store-tests.md).

**Symptom.** A node with another history served until the next periodic comparison, if the leader took over 1 s to answer.

**Cause.** A timeout counted as agreement. A limit of 3 s on the whole comparison also let one silent peer hide a conflict that the leader had reported.

**Fix.** After a timeout the node asks the other peers, and repeats the round with up to 10 s per peer while another node leads. The overall limit is gone.

**Test.** `TestComparisonAtBootOutlastsProbesThatTimeOut` failed before.

**Cost.** A node that hears its leader, but whose new connections to all peers time out, does not serve until one succeeds.

**Limit.** A leader that refuses the probe or is not confirmed yet, or the loss of the leader, still leaves the result to the periodic comparison. Waiting there could stop a realm that boots as a whole.
