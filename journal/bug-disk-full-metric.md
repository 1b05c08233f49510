# `realmlog_disk_full` missed a lack of inodes

An independent model tester found it. A node with free bytes but no inodes answered `disk_full`, while the metric was 0.

**Cause.** The metric, the health report and shipping knew only the reserve, not an `ENOSPC` of the WAL.

**Fix.** `Store.DiskFull`, which all three use, includes it.

**Test.** `TestDiskIsFullWhileTheWALGetsENOSPCDespiteFreeBytes` failed before. **Cost.** Such a node also stops copying mirrors until the write succeeds.
