# Discovered inputs accumulated until a rebuild failed

A lead of an independent model tester, reproduced in a test. A job that reads a sliding window inherits the discovered inputs of the tainted instance and adds the new ones. Above 2,000, its rebuild failed.

**Fix.** If the reported inputs would exceed the limit, the inherited ones are dropped, once for each rebuild. The job reports again those that it needs.
Dropping them at every rebuild was rejected, because each would then take a further run.

**Test.** `TestDiscoveredInputsOfEarlierInstancesDoNotFailARebuild`. **Cost.** One more run in that case. Below the limit, a run still gets the inputs of earlier instances.
