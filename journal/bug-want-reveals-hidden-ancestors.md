# A want told a filtered site the names of hidden partitions

Found by an independent model reviewer. The want for a site's input listed every waiting partition in `inherited_rank.ancestors`, and the site receives its whole outbox.

**Fix.** The message has `REALM/hidden-DIGEST` for each ancestor that the recipient neither owns nor has been sent. The sender's own record keeps the names.
A realm finds a cycle by the name or the digest of its input. Earlier releases accept a digest as a partition and pass it on, so the cycle is found when it returns to the realm that made the digest.
A constant placeholder was rejected: headquarters would erase each site's names in turn, and never find a cycle through two sites. Redacting at the export was rejected: all releases must send the same bytes.

**Tests.** `TestWantForAnInputNamesNoHiddenAncestor` and `TestCycleThroughHiddenPartitionsOfThreeRealmsFails`.

**Cost.** One export check per local ancestor. The message for a cycle has digests for hidden partitions and those of third realms.
A site can confirm a name that it guesses, and still sees the ancestors' realms. Earlier messages keep their names.

## The outcome of a failed want

The site also receives the stream of its want and the answer. Both had the name of the failed input, the error text of its job, and the direct input in `awaited_input`.

**Fix.** The scheduler writes a digest for each partition that the site may not have, including those of third realms, and omits the error of a hidden job.
The name in `awaited_input` cannot simply be dropped: every release derives from it the watch that repeats the want once the input is built.
So the same append creates and ends a local want `@cause:ID` with the whole outcome. That keeps the watch without a format change, and the site's message names it.

**Tests.** `TestFailureOfAWantNamesNoHiddenInput` and `TestWantWithARedactedFailureIsRepeatedOnceItsInputIsBuilt`.

**Cost.** One more failed want at headquarters for each such failure. A site's user needs headquarters for the error of a hidden job. Earlier outcomes keep their text.

## The record of an exported partition

Open (`TestKnownIssueRecordOfAnExportedPartitionNamesNoHiddenInput`). `PartitionBuilt` lists the direct inputs, and the record also has the discovered and omitted ones and the message of the run.

A prototype replaced the hidden names at the export. The site then had no such name, but its copy had another chain hash than one from a sender without the change; two such senders gave the same hash.
A range that is fetched again for a repair, or from another node or relay, would then differ from the copies of the site's other nodes. A flag in the selection would fix that for old ranges only: an earlier release ignores it. It was discarded.

Digests in the record itself were rejected without being built. Workers write that record, and a scheduler of an earlier release would follow the digests in its lineage checks.
Either cure needs a new format version, and the first also a gate for relays.

## Mixed fleets

On real processes, six wants in cycles through hidden partitions of two and three realms all failed as cycles, with this release at headquarters and 8bd1efe, 1387679 or 2644ca7 at both sites, and the other way round.
No hidden name reached a site while headquarters had this release.
