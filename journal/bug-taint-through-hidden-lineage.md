# A site used what its own taint reached through a hidden partition

Found by an independent model tester. The lineage was `site/rollup`, `hq/total`, `hq/model`, `site/forecast`, and `hq/total` was not exported.
After the site had tainted its rollup, the old forecast satisfied a want: for a moment while connected, and for the whole of a cut.

**Cause.** A hidden ancestor counted as reached only by a taint that the site had sent to headquarters. Nothing told the site when headquarters had imported a local one.

**Options.**

- Exact: export the run IDs of the hidden lineage. That changes the permanent rules of filtered copies, and reveals which realms feed a partition.
- Ask for each instance with a want. An instance that had not been asked for before a cut would be unusable for every later cut.
- Chosen: the step of a client's taint also sends a taint that names no instance. Headquarters applies it after the cascade, and the existing check of outgoing taints does the rest.

It is sent only to a realm whose mirror is filtered. The rebuilds after late events send none: their instances are outdated, not wrong.

**A regression.** The first version waited for the confirmation without a limit. An independent model tester showed that a taint of an unrelated partition then stopped a cut-off site's
forecasts for the whole cut, and that a chain of 41 partitions sent 41 confirmations. That is worse than the bug. Now the last step sends one, only while in contact, and it fails after 10 s.
A limit by contact alone was rejected, because a confirmation can wait behind days of backlog on a link that is up.
The same tester found that a taint from a client of headquarters sent none; it now does, and blocks hidden lineage while it is open.

**Tests.** `TestSiteUsesNothingThatATaintReachesThroughAHiddenPartition` and `TestCutOffSiteKeepsBuildingFromAHiddenLineageAfterATaint`.

**Cost.** After a client's taint, instances with a hidden ancestor wait for a round trip, at most 10 s. No format change: an earlier release refuses the confirmation
at its import, which can precede the end of the cascade by a few steps, and lists it as `failed`.

## The exact fix

Two cases stayed open, both found by an independent model tester. A cut-off site used those instances until headquarters had its taint. And without a cut, a want of
headquarters overtook its own taint if the lineage led through the site, a hidden partition and the site again. A third showed when a lead was tested: a want at the site missed a late event behind a hidden partition.

**Options.**

- The ancestors in the partition's record. Every site would read the other sites' names, and a redaction changes the permanent rules of filtered copies.
- Digests of their run IDs in that record. It grows with the fleet, and each site would receive all of it.
- A message for each exported instance. A model for each of 1,000 sites over one total would cause a million messages.
- Chosen: one message for each local input of an exportable partition, in the outbox of each realm that contributed to it, with only that realm's instances.
  The site files it under the hidden run ID, which it sees among the inputs, and its lineage check continues there.

The message is sent when the consumer's run starts, and when another realm wants the partition. An earlier release skips it, so no format version is needed.

Blocking for every taint would let a late event stop a cut-off site's builds, which is the first regression again. So an instance that only a late event or a lost output has replaced blocks for 10 s, and only in contact.
The first version told those by the taint's ID. An independent model tester showed that a late event at headquarters then stopped a cut-off site, because its cascade has another ID.
The reason now decides, since only that passes through a filtered mirror (`TestCutOffSiteIsBlockedOnlyByTheCascadeOfAClientsTaint`).

**Tests.** `TestCutOffSiteUsesNothingThatItsTaintReachesThroughAHiddenPartition`, `TestWantFollowsAnAppliedTaintThatReturnsThroughAHiddenPartition`, `TestWantReflectsALateEventWhoseLineagePassesThroughAHiddenPartition`,
`TestCutOffSiteKeepsBuildingFromAHiddenLineageAfterALateEvent` and `TestEachRealmLearnsOnlyItsOwnHiddenAncestorsOnce`. Each fails without the messages.

**Cost.** Up to 1,000 reads at headquarters for each such input, and one message and one stream for each contributing site. What a client's taint does reach now waits for the heal, as with visible lineage.

## Reports that were skipped or never sent

**A site that was upgraded after headquarters** had advanced its import cursor past the reports, and headquarters sends each only once. An independent model reviewer suspected it.
On real processes, a site that went from 1387679 to 2644ca7 used the old forecast during a cut.
Each scheduler of a site now reads its outbox at a filtered origin once more, from the cursor in `scheduler/rescan/ORIGIN/cursor`, and imports the missing reports.
One rescan at the upgrade would not do: in a rolling upgrade, an earlier release can lead again afterwards.

**A job that names an existing instance** as a constant input exports it without a want, so nothing caused a report. A change of such a job now does.

**Tests.** `TestSiteImportsTheReportsThatItSkippedBeforeItsUpgrade` and `TestAncestorsAreReportedOnceAJobExportsAnExistingInstance`.

**Cost.** A site reads each message twice, at up to 500 per poll after a change of leader. The first rescan reads the whole outbox, and a run that starts before it ends is not protected.
A changed job repeats the reports of its constant inputs once per leader of headquarters.

**Still open.** The confirmation remains the only protection for lineage beyond the limits, for lineage that passes through a second site, and for an instance
that was built before the upgrade of headquarters or before the export of its prefix, until a site wants it. `TestKnownIssueCutOffSiteUsesNothingThatItsTaintReachesThroughAnUnreportedAncestor` shows the last.
Two cures were rejected without being built. A sweep of all exported partitions sends one message per partition and contributing site, which no site can delete.
A search through the mirror of a second site is incomplete whenever that mirror is behind, and would tell the first site which partitions the second reads.
