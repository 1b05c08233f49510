# One flipped bit made a node serve other data

An independent model tester found it. Without TLS, a proxy flipped one bit of an append on its way to a follower, which then answered linearizable reads with the changed value.

**Cause.** Nothing checked a Raft entry between the leader's memory and the follower's WAL. The periodic comparison of chain hashes
already ended such a node, so the tester's script passed, but only after the node had applied the entry.

**Fix.** From format version 2, every consensus message has a checksum, which also covers forwarded batches, terms and indexes. The leader
seals each entry with another, which is verified on receipt, on reading the WAL and before the apply. A bad message closes its connection, and Raft sends it again.
A node with a bad entry in memory ends.

**Tests.** `TestMessageWithAnyFlippedBitIsNotDelivered` and `TestEntryThatChangesAfterItsProposalIsNeverApplied` failed before.

**Cost.** Four bytes per message and per entry, and up to three more CRC-32C passes over an entry on each node; not measured. A realm in version 1 has no entry checksums.
