# Revoking a stolen intermediate also revoked its successor

**Found by** an independent model tester (fleet).

**Symptom.** Machines that had moved to the replacement of a stolen node were refused, while `site list` showed them as valid.

**Cause.** Both intermediates had one name, and the list checked only the leaf.

**Fix.** The revocation ends at that of the node, and `site list` checks the intermediate too.

**Test.** `TestIssuerRevocationSparesTheIntermediatesOfAReplacementWithTheSameName`.

**Cost.** The node must be revoked first, as the manual says. The command prints the time that it covers.
