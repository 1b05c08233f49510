# A placed mirror stops while all nodes of its open segment are down (open)

**Found by** an independent model tester, on real processes.

**Symptom.** With five voters running and the three storage nodes of the open segment killed, the mirror stood still until one of them started, even empty. Nothing was lost.

**Cause.** The next segment starts at the block of the watermark, and only those three know where that block starts.

**Fix.** None was built. By reading, the state machine also accepts the start of the open segment, which needs no peer. But the site would then send that whole segment again,
and `planStart` cannot tell three dead nodes from one slow call. Asking the site for the boundary needs a new request on the link.

**Test.** `TestKnownIssueMirrorMovesWhileEveryNodeOfItsOpenSegmentIsDown`.
