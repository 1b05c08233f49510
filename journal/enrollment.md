# Enrollment

A new site took 130 file copies to 25 machines, and each renewal two more per machine, although nothing can dial a site. A `ca.crt` with two CAs
was reported as reloaded, but only the first counted, so a rotation had no overlap.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where does a machine enroll? | The link port, selected by ALPN. The token pins the roots' keys, and its secret is sent only to a proven node of headquarters | The client port: a site's firewall allows only the link port. Through the site's own link: the first node has none, and a worker would depend on its nodes |
| What limits the online key? | X.509 name constraints on the URI that has the realm. Every verifier enforces them | A check in the issuing code: a thief with the key skips it |
| One intermediate or one per node? | One per node, whose key is created there. `cert delegate` signs over gRPC | A shared key must be copied. The node's TLS key as the CA key would sign in two protocols |
| What does a renewal store? | Nothing. It signs the content of a valid certificate again, with the first issue time | A record per machine: a restore or promotion that loses it would let the certificate expire. A new issue time: a thief who renews just before a revocation arrives would escape it |
| A new key per renewal? | No | Whoever has the old key can renew either way. One key makes the certificate a single atomic file, and lets systemd keep a worker's key from its jobs |
| How does a realm form? | The first node bootstraps a realm of one, and each further one adds itself | Waiting for all five: an installer who visits one machine at a time sees nothing work, and a replacement needs a second mechanism. The cost is a period without replication |
| Who is a worker? | Its certificate has its grants | A published user per worker: 60,000 records, and the worker could not start until its site had them |
| How do machines learn of changes? | Each polls, once an hour | Pushing over the link reaches no worker. 75,000 machines make about 28 handshakes a second, computed from the interval and its jitter |
| Rotation | The previous root signs the new one, and both sign the revocation list | Trust first, then switch: a site that is cut off during the first phase could not verify headquarters afterwards. The cross certificate also proves a new root to a machine |

## What was wrong at first

- The release's root has a path length of 0, so it can have no intermediate. Ignoring that in our verifier would have left curl and browsers failing.
  The root is instead signed again with the same name and key, which keeps its certificates valid.
- The first rule for a new root was "signed by a trusted root". An intermediate satisfies that, so its thief could have installed it as a root without constraints.
- Naming an intermediate after its node would have let the routine revocation of a replaced node invalidate a fifth of the fleet.
- A client checks only the host in a certificate. A site that could choose its hosts freely could have posed as headquarters to a client, and collected tokens.
- A client's `tls.Config` fixes its roots, and a gRPC connection keeps its certificate for half of its validity. A worker would have been refused after a rotation until its restart.
- While the new `ca.crt` was being installed at headquarters, a node that lacked it took the new root from a machine again, and recorded the previous one for it.
  A machine now keeps the root of its own certificate, and only a node that knows all of its roots records its report.
- A counter in the site's record named the machines. After a promotion had lost its last values, a new worker got a running one's name and displaced it, and a new node could not start.
  Names now end with the history's ID once headquarters has a second history. Asking the site for its names was rejected, because it may be cut off.
- A connection looked for a new certificate every 5 s, and a worker exited when the previous root was dropped within that time. A refusal now starts that check.
- A token in the arguments of a long-running `join` is readable by every job, so the process executes itself again without it.

## Not solved

An intermediate signs no revocation list, so OpenSSL with `--crlfile` refuses an enrolled node. Headquarters' own nodes still get their files by hand.
