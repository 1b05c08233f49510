# A stalled archive lets one site's wants delay the grants of every filtered site

Open; no fix has been tried. Found by an independent model tester. The object store accepted requests without answering, and one filtered site wanted 12 partitions of headquarters whose events were only in the archive.
Another site's want for a new partition was then unsatisfied after 45 s. Before those wants it took 1 s, during the same stall. The builds of headquarters continued. Recovery after the stall was not tested.

**Cause.** One call of `export.Planner.Plan` serves all subscribers in sequence, and `Shipper.recordExports` commits nothing until it returns. `advanceSubscriber` reads the archive synchronously, with a timeout of 10 s per request, and no failure is remembered.
`updateLostStream` makes such a read for each stream that needs a grant. `planNextRound` makes one in every later plan while that subscriber's backfill is open. The tester also saw the bug before f8d400e, which added the first of these.

**What a fix needs.** A plan must not wait for the archive on behalf of one subscriber. It could run these reads on another goroutine, skip that subscriber until they return, and commit the records of the others.

- A late result must be used, or an archive that is merely slow never yields a grant (see [the scheduler's fix](bug-stalled-archive-stops-builds.md)).
- A timeout must not count as a lost stream, and a narrowed scope must still apply at once to the skipped subscriber.
- Stopping at a subscriber's first timeout is not enough: each plan would still take 10 s per affected subscriber.

**Test.** `TestKnownIssueStalledArchiveDelaysNoGrantOfAnotherSite` in `internal/export` runs the planner in virtual time. The second site's grant takes 130 s: 12 reads in `updateLostStream` and one in `planNextRound`. Without the first site's wants it takes 0 s during the same stall.
