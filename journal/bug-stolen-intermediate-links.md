# The thief of a revoked node linked with headquarters as any site

**Found by** the manual's known issues.

**Symptom.** With the node's intermediate, a thief could sign a certificate for any site, and over the public link port ship its events and read its exports and users.

**Cause.** The intermediate stays valid after the revocation of its node, because cut-off sites depend on it. Only renewals compared the key with the recorded one.

**Fix.** Headquarters makes that comparison for every link below such an intermediate, and closes the open ones when the node is revoked.

The sites still accept such a certificate from their own network. Two designs for them were rejected by reasoning:

- Publishing the recorded keys with the revocation. The keys of jobs are not recorded, and an exception by name would admit a forged certificate with any grants.
- Revoking the intermediate once every recorded machine has moved. A dead machine prevents that, and one that is cut off between a renewal and its report would need a visit.

**Test.** `TestHeadquartersLinksOnlyWithTheRecordedMachinesOfARevokedNode` and `TestOpenLinkOfAForgedNodeEndsWithTheRevocationOfItsIssuingNode`.

**Cost.** The affected sites reconnect once, and each link reads one record until its node has a new certificate. During a restore, and for an intermediate that precedes one, a missing record proves nothing.
