# A stalled archive lets one site's wants delay the grants of every filtered site

Found by an independent model tester. The object store accepted requests without answering, and one filtered site wanted 12 partitions of headquarters whose events were only in the archive.
Another site's want for a new partition was then unsatisfied after 45 s. Before those wants it took 1 s, during the same stall. The builds of headquarters continued.

**Cause.** One call of `export.Planner.Plan` served all subscribers in sequence, and `Shipper.recordExports` commits nothing until it returns. `advanceSubscriber` read the archive synchronously, with a timeout of 10 s per request, and no failure is remembered.
`updateLostStream` makes such a read for each stream that needs a grant. `planNextRound` makes one in every later plan while that subscriber's backfill is open. The tester also saw the bug before f8d400e, which added the first of these.

**Fix.** The reads for one subscriber run on another goroutine, on a copy of its state. A plan waits 100 ms for them, or 20 ms after its first late step, and then serves the next subscriber.
The end of a late step starts a plan, which uses the result unless the subscriber's selection or the policy has changed. So an archive that is merely slow still yields the grant.
A changed scope needs no read, and is recorded at once. `findRun` also held a mutex of all transfers during its reads, and no longer does.

**Rejected without being built.** Stopping at a subscriber's first timeout: each plan would still take 10 s per affected subscriber. Discarding a late result: a slow archive would never yield a grant.

**Tests.** `TestStalledArchiveDelaysNoGrantOfAnotherSite` (130 s of virtual time without the background steps), `TestStalledArchiveDelaysNoRemovalOfAPrefix` (120 s) and `TestSlowArchiveYieldsTheGrantsOfArchivedPartitions`.
With the tester's script, five wants of the second site took 0.6 to 0.8 s during the stall, and the first site's want was satisfied 13 s after it.

**Cost.** One goroutine and one timer per subscriber and plan. The simulation still plans without goroutines.

**Not changed.** The first site's later grants wait for its own backfill. A plan still waits if 64 steps are late at once, and for the reads of a new subscriber's first selection.

**Tests of those two cases.** With 65 waiting sites, another site's grant took 10.1 s of virtual time (`TestKnownIssueArchiveReadsOfManySitesDelayNoGrantOfAnotherSite`). A first selection delayed it by 20 s
if the request dated from an archived position (`TestKnownIssueArchiveReadsOfAFirstSelectionDelayNoGrantOfAnotherSite`). A new site with only a want for an archived partition delayed it by 100 ms.
