# Two realms with one name, and the longest copy

## Problem

Links, routes and the fork were keyed by the realm's name. After `init` of a second `site-01` from a copied configuration,
the newer link won. Headquarters reported a fork, yet forwarded appends to the second site and acknowledged them. The fork
stopped the first site's mirror for good, and its only remedy, `fork resolve`, chose the wrong site.

Separately, restoring headquarters from a file at position 201 lost events up to 233 that both sites held. Both then rejected the
restored history, and headquarters showed nothing.

## Which link is the realm

| Option | Result |
| --- | --- |
| Compare the link's history ID with the last `$realm` event of the mirror | Not built. That read uses the index, which a catch-up defers. And a realm that is restored beyond the watermark would have no route until the mirror got there. |
| Advertise the whole lineage and compare prefixes | Not built. A site of the first release sends only its latest ID, and a copy of all disks has the same lineage. |
| Remember in memory that a transfer matched | Not built. After a restart there is no route until a transfer runs, and a node with a full disk runs none. |
| Commit the history ID of the link whose transfer matched | Built. The chain hash decides, the ID only remembers the result, and the other realm needs nothing new. |

It costs one round trip and one commit before the first forwarded append to a new or restored realm, and nothing on later links.
The same command ends a fork: a forked mirror keeps trying each new link once, and resumes if one continues it.

A conflict becomes a fork only if no other link leads to a running origin. That also keeps `fork resolve` from abandoning a
history that is being shipped. Two cases shaped the rule, both found by reasoning:

- A relay that holds exactly the old history matches the mirror. It would clear a true fork, which could then never be
  resolved. So only an offer with a working route to its origin counts.
- If a conflicting offer were dropped, nothing would commit the fork once the first site stops. It is kept at the lowest
  preference among live sources, so the mirror meets it again.

Not solved: a second site that runs on a copy of all disks has the same history ID, and is told apart only once its events
differ. Even then, each new link of it is a route until its first transfer has conflicted.

## Restoring from the longest copy

1. *The command asks each site.* Not built: sites are behind NAT, and the operator would need a credential for each.
2. *Every empty node accepts links.* Not built: a site would stay with one node, usually not the one that restores.
3. *Only the restoring node accepts links, while it searches.* Built. Sites already redial every 1.5 s at most, in rotation.
   The missing events are an ordinary log transfer anchored at the end of the file, so the chain hash proves that they continue it.

The search ends when every realm in the backup has answered, or after 15 s. A longer copy that cannot be fetched, such as that
of a site of the first release, fails the restore: those events are known to exist. A realm that does not answer is only named,
since a cut-off site must be restorable. `--ignore-copies` keeps the deliberate return to an earlier state possible.

A restore from a mirror first committed a fence, which conflicts with any longer copy of a third realm. It now searches first,
and omits the fence if it finds one. The dry run is a gRPC method of its own, because an older node would ignore a field and restore.

The first version had a wrong answer. The added own events take merged cursors that had belonged to mirrored events, and a
saved cursor in that range was accepted and skipped events. Earlier merged cursors are now valid only up to the end of the file.
