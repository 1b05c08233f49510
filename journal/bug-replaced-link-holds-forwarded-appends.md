# Appends that wait on a replaced link stop a client's forwarding

**Found by** a run of all lasting faults: `lost_large_messages/link_node/site-01` failed in 5 of 5 runs, and
`leader_and_link_node` in 3 of 5. Headquarters' client had no success from 4 s to between 10 and 14 s of the fault.

**First guess:** the load of the host, because two cases failed in the same second. They failed alone too.

**Cause.** A log of each forwarded append showed it. The site dials a new link after 3 s, and new appends take it. The node with the old link
receives no report of its peers, so it does not retire that link, and small Raft messages keep its `HasQuorum`. The appends that it has
taken wait 10 s to be applied. Their callers have left, but unanswered calls count in the Go client's window, which was 4 by then.

**Fix.** The sender ends an append with `outcome_unknown` 3 s after a working link has replaced its link, as the retirement would have.
That now also applies on the node that carries the link. Lost majorities still count only for calls to a peer, so that an election
does not end a slow upload.

**Tests.** The case above, now in the default selection (longest interruption 5.7 to 7.0 s in four runs), and
`TestForwardedAppendEndsOnlyIfAWorkingLinkHasReplacedItsLink`.

**Cost.** One timer for each append that a node forwards over its own link; not measured.
