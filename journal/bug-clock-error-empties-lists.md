# After a corrected clock error, a site with retention listed no new want or run

Found by an independent model tester. A site's clock was a year ahead and was corrected. After the next deletion, `want list` and `run list` were empty although `want show` had the items.

**Cause.** A list stays above the deleted prefix, so that it needs no uplink. It did so with a filter for commit times after that of the floor. After a step back, all later events have exactly that time.

**Fix.** The scan ends at the floor's position. After a restore, cursors differ from positions, so it reads the cursor of the first retained event.

**Rejected without being built.** A filter that includes the floor's time. Each list would then read deleted events over the uplink.

**Test.** `TestListHasEveryItemAboveTheFloorAfterAStepBackOfTheClock`, which fails with the filter by time.

**Cost.** One more read per scan at a site that has deleted events.
