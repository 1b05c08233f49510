# Revocations, users and the audit trail

## Problem

A certificate that was revoked at headquarters still read a connected site's data. Nodes merged their revocation lists only in a handshake, and a link stays open for days.
Users needed a file on every node. No event named the user who had caused it.

## How a change travels

Only the last option was built. The objections to the others are arguments, not measurements.

| Option | Objection |
| --- | --- |
| Events in the log of headquarters, which sites apply | They wait behind the backlog. A site without a majority applies nothing. A restore rolls them back. A site that mirrors the whole log gets every password hash |
| Only revocation lists that the CA has signed | The root key would be needed for each revocation. Users and caps need another path |
| One signed document per site, with a version | After a restore, the next version would replace the revocations that were lost |
| A connection of its own from each site node | 15,000 more connections and keepalives at headquarters |
| **Signed records that merge by key, on the link's control connection and between peers** | A second kind of replicated state beside Raft |

A merge keeps the later version of each key, so order and direction do not matter, and sites can return what a restored headquarters has lost.
A version is the realm clock, or the previous version plus one. A counter would start again after a restore.

Headquarters also commits each record to `$directory`. That orders concurrent requests, and is the only copy after a restore while all sites are cut off.
The log has the SHA-256 of a password's bcrypt string, which is useless without the salt. The string itself is acknowledged once a majority has saved it.
The hash of a token is in the log, because a token has 130 random bits.

Any node of headquarters signs with its own key, so no further secret exists. Its revocation would invalidate its records, so the leader signs them again.
Records that only sites have, from a signer that is no longer valid, are refused. Accepting just the revocations among them was rejected: a stolen key of
headquarters and one stolen site could then revoke the whole fleet.

The dialing end holds its other streams until the first exchange is complete. Its summary follows its greeting, and the answer accompanies the first advertisement, so that adds no round trip.

## Measurements

`go test ./test/security -run '^$' -bench RevocationDelay -benchtime 5x`, on a shared machine: three nodes at each end, 2 Mbit/s, 600 ms, and 100 MiB of backlog each way.
The [manual](../docs/performance.md#revocations) has the delays. Most of the delay after a cut is the redial and its handshakes.

`TestTrafficFollowsTheChangesForARealm` counts the bytes of one link, with 300 revocations:

| Case | Bytes |
| --- | --- |
| A new node | 34,549 |
| Idle, or a user of another site is added | 0 |
| One revocation, with its signer's certificate | 580 |
| A reconnection: 64 digests each way | 1,116 |
| A reconnection after one missed change | 2,615 |

Emulated sites do not take part, so the cost at 3,000 links is not measured.

## Wrong guesses

- A user lists the realms of its earlier versions, so that they learn of its removal. That seemed sufficient, but a restored headquarters does not know every earlier version.
  The seeded simulation found a site that kept such a user: it had returned its version, and another site then returned a later one. A replacement now also goes to the realms of the record that it replaces.
- A user of headquarters alone went to no site, so a promotion revived an admin that had been removed while the standby was cut off. Its removal or replacement now goes to every site.
  Sending every such user was rejected, because a stolen site would learn all their names.
- The users file took precedence for passwords and certificates, but not for tokens, so two users could share a name in the audit trail.
- The first default of `managed_by` was the first uplink. A site that dials a neighbor first would have let that neighbor add admins.
- A node of a data centre with a standby has a certificate for each realm name. Revoking one name left the other valid, so a revocation covers both.

## Audit trail

| Option | Result |
| --- | --- |
| The user in the metadata of each build event | Membership, forks and restores have no such event, and an admin can append metadata |
| One record after the action | A crash between the two leaves an action without a record |
| **One record before the action, and another only after a failure** | One more commit per request. A record proves the request, not its success |

Restores, recoveries and promotions run while the realm cannot append, so they are recorded afterwards. Names that start with `$` were already closed to clients, also on the nodes of the release.
`$audit` is the exception to their retention, because every want would otherwise stay in the checkpoint forever.
