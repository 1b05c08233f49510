# Service that stops while one node stays faulty

The [test of lasting faults](lasting-faults.md), which a model wrote, found these on real processes. In each, three or four of five nodes were healthy and connected.

| Trigger | Effect | Cause | Test |
| --- | --- | --- | --- |
| The node with the link hears no peer, or no large message | A Go client forwards nothing for 30 s. The link moves after 3 s, and a new client succeeds. | From reading: the receiving node waits its whole `forwardTimeout` for the old link node, and the unanswered calls keep the client's window. | `inbound_partition/link_node/hq`; [fixed](bug-half-connected-nodes-stop-shipping.md) |
| Two nodes of a site hear no peer, but reach headquarters | The healthy nodes receive no event of headquarters. | The logs show that they keep trying to copy from a faulty node, which has opened a link. It has the longest copy. | `inbound_partition/leader_and_link_node/site-01`; [fixed](bug-half-connected-nodes-stop-shipping.md) |
| The node with the link, or the leader, has no inode for a mirror's next segment | The realm's mirror stops, or all builds between the two realms do. | Only the reserve and the WAL make a disk count as full, so the node keeps its roles. | `no_inodes_at_segment_end`; [fixed](bug-mirror-without-inodes.md) |
| The leader's links drop large messages | It stepped down after 9.4 and 10.9 s in two of four runs, instead of 3 s. | [Fixed](bug-leader-misses-large-appends.md). Six runs then passed, with interruptions of 3.3 to 9.5 s on a loaded host. | `make test-lasting-faults LASTING_FAULTS=lost_large_messages/leader` |
| The leader's messages reach no peer | In one of five runs, builds stopped for 11 s, although a new leader served after 1 s. | The worker ignored the redirect to the new leader. | `outbound_partition/leader/site-01`; [fixed](bug-redirect-to-unidentified-endpoint.md) |
