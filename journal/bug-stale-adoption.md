# An adoption that one node had kept covered later copies

An independent model tester (core) found it. A node was paused during its catch-up. When it returned, four older copies took its adoption and reused acknowledged versions.

**Cause.** The adoption was a flag that named no copy.

**Fix.** It has the nonces of the boots that were running, and a node takes it only if one of them is its own.

**Tests.** `TestAdoptionThatANodeHasKeptCoversNoLaterCopy`.

**Cost.** A node that restarts before the realm has a leader may need another `adopt`. An adoption from the previous release has no nonces, and is accepted as before.
