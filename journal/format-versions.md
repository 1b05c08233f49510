# Format versions

## Problem

In the first release both handshakes demand an equal version, every binary decoder rejects trailing bytes, and an unknown
command stops a follower. So no command or message could change without stopping a whole fleet, although a site can be
three days behind an upgrade.

## What the first release tolerates

Reading its decoders showed one opening: the transport hello, the link greeting and the control messages of consensus are
JSON, and unknown fields are ignored. So the version bytes of the handshakes stay 1, and the range is a new JSON field.
Its absence means version 1 alone. Raising the byte and dialing again after a refusal was rejected: it costs a second TLS
handshake over a 600 ms link, and a warning in the old node's log each time.

## Who owns the realm's version

1. *A command of the state machine, proposed when the shipping reports of all members allow it.* Not built. A member could
   be added between the check and the commit, and a new realm would serve at version 1 for a moment.
2. *A field of the Raft membership.* Built. Raising it is a configuration change, and Raft allows one at a time, so the
   members that were checked are the members when it commits. Founding already collects an answer from every member, so a new
   realm has its version in its first entry. Each entry starts with the version, and the state machine keeps the highest.

A node can still be downgraded between its answer and the commit. The change is therefore encoded as a JSON object where
version 1 expects an array: that node stops with an error instead of applying later entries differently. A member that is
unreachable holds the version back, since its last answer may be outdated.

## The version of a link

The first idea was the highest version of the two processes. But whatever one node receives over a link, its peers copy
and read, and they may be older. So a link negotiates with the committed versions of the two realms, and is dialed again when
one of them rises. Reports between peers use the realm's version too, which keeps one encoding per report instead of one per peer.

## Tagged fields

From version 2, manifests and link messages end with a list of tagged fields. An empty list costs one byte. Protobuf
was not used for these: the version 1 part must stay as it is, and the list is 20 lines on the existing codec.

## Mistakes

- The entry that raises the version first had no time, because a configuration change has none. The consensus simulation,
  which checks the time of every entry, failed at once. The change now carries the leader's realm clock.
- The simulation can only restrict the range that current code announces. It checks that such a node never gets a newer
  entry, command or snapshot, but not that the real binary agrees. Only the process tests, which build it from git, do that.
