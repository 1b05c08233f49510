# Renaming a job dropped its pending rebuilds

A lead of an independent model tester, confirmed by a package test. A partition that was stale when its job was deleted was never rebuilt, although the job was applied again under another name.

**Cause.** When the rebuild was due and no job matched, the scheduler recorded the mark as handled.

**Fix.** The mark stays for 7 days, unless half of the limit of stale partitions is in use. No want waits for it meanwhile.

**Test.** `TestStalePartitionIsRebuiltAfterItsJobIsRenamed`. **Cost.** Those marks stay in memory. Events while no job has the source are still not examined.
