# One stalled disk made reads on healthy nodes take 10 s

An independent model tester found it. While reads hung on the first node of a segment, other nodes waited 10 s for it, again and again.

**Cause.** Peers were called one after another, and one that answers pings got 10 s, because it may be indexing.

**Fix.** After 1 s the next peer is called too, and the first answer wins. The late peer is called last for 5 s. A call that a peer relays over an uplink is not repeated.
The node's segments also [move](bug-failed-node-counts-as-copy.md).

**Not chosen:** ordering the peers by their reports. A disk that hangs only on reads does not show in them.

**Tests.** `TestPeerWithAStalledDiskDelaysOneCallBriefly` failed before. In the tester's script, none of 1,275 reads failed or took over 5 s after the first 15 s.

**Cost.** A request that needs over 1 s runs on two nodes, and over 2 s on three.
