# A node whose mirror writes failed kept the link

**Found by** an independent model tester, on real processes.

**Symptom.** A follower of headquarters got `EIO` or `EPERM` for the segment file of a mirror. It kept the site's link, and the mirror stood still although four nodes were healthy.

**Cause.** Only `ENOSPC` and a write that hangs made a node ineligible. Any other error counted against the source.

**Fix.** An attempt that fails with an error of the local filesystem counts as a stall, so the node gives up its links until 12 s after the last one.
A missing file does not count, because a deletion can cause that.

**Test.** `TestNodeIsNotEligibleWhileWritesToItsMirrorFail` fails without the fix.

**Cost.** One such error, also from a lack of file descriptors, moves the node's links.
