# A stale partition satisfied wants for 30 s after a heal

Found by an independent model tester. A partition whose sources were deleted became stale during a cut. A want 10 s after the heal still got the stale instance.

**Cause.** One failed check of the sources exempted the instance for every want until the next check, 30 s later.

**Fix.** It exempts only the wants that precede it. A later want starts another check.

**Test.** `TestWantUsesAStaleInstanceOnlyIfItsSourcesAreUnreadableAfterIt`.

**Cost.** During a cut, each want for such a partition or its consumers waits for a check to fail. Two such wants took 0.25 and 0.5 s.
