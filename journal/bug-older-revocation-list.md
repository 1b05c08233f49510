# A process without a saved list accepts an older revocation list

It is still open. A running node, and one with a data directory, keep every revocation that they have seen. A command, a worker and a node with an empty
directory have only the file that they are given.

An older list is signed by the same CA, and was the current one once. A process without state cannot tell it from a current list, so no local check exists. The other sources of knowledge fail too:

- Asking the other end: the holder of a revoked key is that other end, and would present the old list.
- An expiry on the list: a site that is cut off for longer would refuse all of its own nodes, which breaks the main job.

`TestKnownIssueNodeWithoutASavedListRefusesARevokedCertificate` in `internal/auth` shows it.
