# The life of an enrolled fleet

Independent model testers found about 30 bugs in enrollment, and nearly all came from one habit: a machine took an answer or a file once, and never questioned it.
Each then needed a visit, because nothing can dial a site. The options below were compared by reasoning and by the testers' scripts, not by benchmarks.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When does a new site accept appends? | Each node refuses until the realm has had `n / 2 * 2` voters, the fewest whose majority is one of the `n` invited | Three voters of five: two machines would hold an append. Bootstrapping with all: their addresses are unknown until the last one enrolls. Opening when the invitation expires: nobody would have decided to run on one node |
| Who bootstraps if the first node never runs? | Another, once every remaining node has confirmed a generation that excludes the first | The replacement at once: it cannot tell peers that wait from peers that are down with data |
| How do new addresses take effect? | The shipper asks for them at each step | A restart: every node of a fleet would drop its clients for each edit at headquarters |
| Who may give a node another address? | An invitation that replaces it | Its own certificate: a thief could then pose as any site's node, and a renewal would grant something new |
| What keeps a cancellation through a restore? | Every invitation ends with a history that may have lost events | A record that sites return, as for revocations: a new site has no node to return it, and the use of a token is lost too |
| How do clients learn of a stolen node? | Headquarters' signed records, in a trailer of an authenticated call | A staple in the TLS handshake: the signer's certificate would show addresses to anyone. Unsigned, it would let a stolen node lock its site's clients out for good |
| How does Firefox accept a name constraint on URIs? | It does not, so the key of an intermediate gets a second certificate without one, valid only for servers. Our verifier requires the client usage, also in the previous release | Dropping the constraint: nodes of that release would accept `hq` from a stolen intermediate. A leaf without a URI: it would escape revocations by name |
| Which intermediates does `hq/issuer-NODE` cover? | Those issued until the revocation of the node | Unique names: the manual's command and every existing intermediate have the old one |

## Wrong at first

- An empty node lists its configured members as voters, so the last node that a site waited for could accept appends while it was still a learner. Only a committed membership counts now.
- A move was applied only by a node without a leader. That handles a whole site, but the peers of a single moved node have a leader and kept dialing its old address.
- After two moves, consensus found a member's peer address by itself, so it counted as reached while clients got its first address. The test showed that once, under the race detector.
- The fix for a lost record let any valid certificate add its machine. With a stolen intermediate, the thief's certificates would have been recorded and renewed under a good one.
  Those of a revoked node's intermediate now need a record that exists already.

## A random life on real processes

`TestEnrolledFleetSurvivesRandomOperations` runs two data centres and two sites through promotions, restores, rotations, replacements, moves and wrong settings, while one site may be frozen or down.
It found that [a returned headquarters ended an enrollment](bug-old-headquarters-refuses-invitation.md), and [a shared temporary file](bug-clients-share-temporary-file.md).
Each realm has one node, and the test keeps to the manual's order where a known issue needs that: it waits for returned revocations and for lost records.

## Not solved

- A restored headquarters refuses a returned record whose signer it has revoked. The signing time is the signer's own claim, so a thief could backdate the revocation of every site. No test tells the two apart.
  Accepting such records only in a site's first exchange after the restore was considered too. The thief of a data centre has the addresses that the sites dial, so can give them to a site before that exchange, and one site would then revoke all.
- A stolen intermediate stays valid [at the sites](bug-stolen-intermediate-links.md) until it is revoked, because cut-off sites depend on it and do not have the records of other machines.
- A client's first call after a theft can go to the thief. Only a list that it was given can prevent that.
