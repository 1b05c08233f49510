# A node whose mirror writes failed kept the link

**Found by** an independent model tester, on real processes.

**Symptom.** A follower of headquarters got `EIO` or `EPERM` for the segment file of a mirror. It kept the site's link, and the mirror stood still although four nodes were healthy.

**Cause.** Only `ENOSPC` and a write that hangs made a node ineligible. Any other error counted against the source.

**Fix.** An attempt that fails with an error of the local filesystem counts as a stall, so the node gives up its links until 12 s after the last one.
A missing file does not count, because a deletion can cause that.

**Test.** `TestNodeIsNotEligibleWhileWritesToItsMirrorFail` fails without the fix.

**Cost.** One such error, also from a lack of file descriptors, moves the node's links.

## The error belongs to one mirror

An independent model tester found two effects of counting it against the whole node. With one mirror unwritable on every node, the links of other sites moved every few seconds.
And the faulty node admitted the affected site itself as a fallback, where its link stayed and shipped nothing.

**Fix.** The node remembers which mirrors have failed. It closes and refuses only the links of those realms while a peer is eligible, and keeps its others.

**Test.** `TestNodeGivesUpOnlyTheLinkOfItsUnwritableMirror`. On real processes, the other site then got no new link, and the affected one shipped 1 s after its good route returned (one run each).

**Cost.** A site whose only route is the faulty node has a link only between the errors, so its forwarded appends can fail.
