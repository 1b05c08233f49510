# A process enforces every revocation that it has seen

## Problem

A running node, and one with a data directory, kept every revocation that they had seen. A command, a worker and a node with an empty directory had only the file that they were given,
so an older list undid a revocation. A Go program's own `tls.Config` checked no list. KurrentDB discovery gave all member addresses to anyone.

## What cannot be decided

An older list is signed by the same CA, and was the current one once. A process without state cannot tell it from a current list. The other sources of knowledge fail too:

- Asking only the other end: the holder of a revoked key is that other end, and would present the old list.
- An expiry on the list: a site that is cut off for longer would refuse all of its own nodes, which breaks the main job.

So the promise is about what a process has seen, and the design lets it see as much as possible.

## Design

- Each hello has a digest of the revoked serial numbers. If two differ, the ends exchange their lists, check the CA's signature and merge them. Equal lists cost 49 bytes per hello.
  A list does not fit into the hello itself, whose limit is 64 KiB. A node of format version 2 sends no digest, so nothing is exchanged with it.
- `client.LoadTLS`, which commands and workers use too, saves each list under its digest. One file that is replaced would let a concurrent command with an older list overwrite a newer one.
  A failed save is logged and does not stop the client, because a command may have no home directory.
- An anonymous discovery returns the answering node at the dialed address. Refusing it would stop the official Go client, whose discovery call has no credentials.

The exchange shares the handshake's timeout of 15 s. By calculation, 1,000 revoked certificates take about 55 KB each way, once, which needs a link of about 60 kbit/s.

## A later user of the same name

A certificate named its user only by name, and a comparison of times refused it after `user remove` or `user add`. An entry that was written in an editor has no time, and inherited it.
`cert client` now copies the user's identity into the certificate, and a node compares it for equality.

A new random `id` key was the first design. Nodes of format version 2 refuse unknown keys, so one `user add` during an upgrade would have stopped their reloads and restarts, and no existing user would have had an ID.
The entry's `added` value has nanoseconds, exists already, and needs no correct clock when only equality counts.

A certificate stays unbound if the command finds no such entry. Refusing it would end renewals for users files that were written by hand.

## What stays open

- **An unbound certificate and an editor.** No fix is possible at the node. Take two histories: an editor changes the grants of `app`, or replaces `app` by another person with those grants.
  The file and the certificate are identical in both, and the node must accept in the first and refuse in the second. Only refusing every unbound certificate would tell them apart, which ends the logins of all files that were written by hand.
- **A user of the same name in a realm's own file.** `user remove` at headquarters now says that it stays. A removal that ended it was not built: the file has precedence so that a site keeps its own users,
  and `user add` followed by `user remove` would delete an unrelated `admin` at every site. Naming the affected sites needs a report of their user names over the link.
- **Another site at the same address.** A client has the CA and an address, and both nodes are valid for those. A certificate or `--node-realm` now [names the realm](bug-client-accepts-other-site.md). Without either, nothing does.
- **Third-party clients** check no list, and a node cannot make them: the stolen node is the only party that they talk to.
- **A time variable in an input of another realm** grants names such as `20270115`, which is a valid day. Nothing in the name tells it from a serial number.

## Tests

`TestNodeWithAnOlderListTakesTheRevocationsOfItsPeer`, `TestTokenIsNotSentToARevokedNode`, `TestBoundCertificateAuthenticatesOnlyItsOwnUser` and `TestAnonymousDiscoveryRevealsOnlyTheDialedAddress`.

## Behavior in rare cases

- An unbound certificate is refused if it predates the addition or removal of its name. That depends on clocks, and misses changes in an editor.
