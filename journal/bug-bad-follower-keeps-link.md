# One bad follower kept a link and stopped its mirror

**Found by** an independent model tester, as three bugs.

**Symptoms.** A mirror stood still, with a leader and a `connected` link, while the follower with that link had a stalled disk, reached only the leader,
or could send only small messages to its peers. With the stalled disk, every forwarded append was refused too.

**Cause.** A node could carry a link if it knew a leader and applied entries, which all three did. A transfer from a peer had no timeout.

**Fix.** A node also needs the reports of a majority. It is ineligible for 10 s after consensus has found its WAL stalled, or after events that it
received have reached no peer for 5 s. A node avoids a peer that reports more than it delivers. That timeout doubles from 5 s, so that a large block still crosses a slow connection.

**Test.** `TestLinkLeavesAFollowerThatCannotCommitWhatItReceives` in the simulation. On real processes an event arrived after 0.5 s
with the partition, and after 5.7 s with the size limit.

**Cost.** A site that can reach only one node of headquarters has no link for 10 s after a stall of that node.
